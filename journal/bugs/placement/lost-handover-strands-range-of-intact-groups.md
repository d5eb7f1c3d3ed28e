# A lost handover leaves a range of intact groups unreadable

**Found by** a model that wrote none of the code, testing abandonments on real processes.

## Symptom

An abandonment resumed the system group from a copy that preceded some handovers, while the three nodes of those groups were down. After their return,
one range stayed unavailable, although none of its replicas had lost anything.

## Cause

The survivors reuse the lost directory versions, so they never fetch the lost changes, and route the range to its former group.
No group reports the spans that it owns to the directory.

## Fix

[Skipping the lost versions](../operations/version-skip-quarantines-three-intact-nodes.md) did not help, and lost data. The system group now
[regains the lost changes before it accepts another](directory-history-branches-at-abandonment.md).

## Tests

`TestRangeOfALostHandoverStaysReadable` failed before the fix.
