# A join during a handover gave one directory version two contents

**Found by** simulation seed 5051490, the only failure among 2,000 at b303131.

## Symptom

Placement requested a handover from group 5 about four times per second, and the source withdrew each one. That was the least of it: the directory of
the planner's node routed a range to group 5 that group 7 had owned for ten seconds. Such a range is unavailable through that node.

Data was at risk too, by reading: nodes clear rows and placement removes empty groups according to the directory, and both would have missed that range.
No answer was wrong, because a group serves only the keys of its own log.

## Cause

A node follows an accepted handover before the directory records it, with amended routes under an unchanged version. `RegisterNode` returned that directory, and the
joining node stored it as committed. It also passed it to peers that were a version behind. A change is the difference from its proposer's committed directory, so when one of those nodes
ended the handover, the change had no ranges. All other nodes dropped the handover and kept the former routes.

The admitting node must amend its routes between the proposal of the join and its response, which includes a flush of its store. No fault is needed.

## Fix

`RegisterNode` returns the committed directory. Every other path that stores or sends a directory already used the committed changes.

Both earlier guesses were wrong: no Freeze was ignored, and the seed's retired node played no part.

## Tests

`TestHandoverDuringAJoinReachesEveryDirectory` replaces the seed. Its last read got `UNAVAILABLE` before the fix, with each of six scheduling seeds.
The simulation now also requires equal directories on all nodes after healing. It had compared only their versions, and one node's ranges with the groups.

## Cost

None. The fix does not repair a directory that has already diverged: the groups would have to report their spans, which no peer message carries.
`TestRangeThatTheDirectoryRoutesToItsFormerGroupIsServed` is the expected failure.
