# A backup could combine the rows from before and after an abandonment

**Found by** the model that fixed the restores, looking for the mistake of [the feed](feed-continues-after-an-abandonment.md) elsewhere.

## Symptom and cause

An abandonment can lose a commit below a backup's timestamp. The files that were written before it have that commit, and the later ones
lack it, so a backup that waited out the outage or was resumed could hold half of a transfer. It verified.

## Fix

`GetRestore` reports the time of the last abandonment, and each part fails before it is recorded if that is above the snapshot.

## Test

`TestBackupDoesNotContinueAcrossAnAbandonment`, whose second part succeeded before the fix.

## Cost

`backup --at` cannot reach back across an abandonment. Without the system group's majority, the check is only a warning.
