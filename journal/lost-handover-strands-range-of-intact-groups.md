# A lost handover leaves a range of intact groups unreadable

**Found by** a model that wrote none of the code, testing abandonments on real processes. **It is open.**

## Symptom

An abandonment resumed the system group from a copy that preceded some handovers, while the three nodes of those groups were down. After their return,
one range stayed unavailable, although none of its replicas had lost anything.

## Cause

The survivors reuse the lost directory versions, so they never fetch the lost changes, and route the range to its former group.
No group reports the spans that it owns to the directory.

## Attempts

[Skipping the lost versions](version-skip-quarantines-three-intact-nodes.md) did not help, and lost data. A fix has to detect the branch, and
rebuild the ranges and replicas of the directory from the groups' own state. That was not attempted.

## Tests

`TestRangeOfALostHandoverStaysReadable` is the expected failure.
