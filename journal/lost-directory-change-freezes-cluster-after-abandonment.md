# A lost directory change froze the cluster after an abandonment

**Found by** a model that wrote none of the code, trying to break the fixes for restarts.

## Symptom

An abandonment lost a change of the directory that another node had cached. Afterwards no replica was repaired, and every join and `placement set` failed with
"the system group did not respond".

## Cause

All nodes adopted the cached version, and proposed its successor to a system group that was at an earlier one.

## Fix

The system group's response has its version. A proposer whose cache is ahead first commits that cache as a full change, which the existing command already
allows to skip versions. Discarding the caches instead would undo moves and handovers on which other groups may have acted.

## Tests

`TestSystemGroupRegainsALostDirectoryChangeFromACache` got that error before the fix. The finder's script exits with 0.

## Not covered

If every node with the lost change is down until the survivors have changed the directory, they reuse its version, and the two branches mix later.
[Skipping versions lost data](version-skip-quarantines-three-intact-nodes.md) and was reverted. `TestLostDirectoryChangeDoesNotReplaceALaterOne` is the expected failure.

If the lost change added a node, the nodes that know it keep another list of members, and a later join reuses its ID.
`TestNodeWithALostJoinInItsDirectoryFollowsTheSystemGroup` is the expected failure.
