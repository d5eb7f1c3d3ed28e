# A standby could be promoted after an abandonment had lost its rows

**Found by** a model that wrote none of the code, as a lead while it tested backups.

## Symptom and cause

An abandonment can lose the last writes of one group. The progress row of a standby is in another, so the replay went on past the lost rows,
and the promotion succeeded. The test shows that promotion; the loss itself is from reading the code.

## Fix

A restore, a follower and a promotion refuse a cluster that has had an abandonment, and check again before they open it.

## Test

`TestStandbyIsNotPromotedAfterAnAbandonment`, whose promotion succeeded before the fix.

## Cost

The standby must be created again, also if nothing was lost. An abandonment that v0.1.1 has recorded is not noticed.
