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

If every node with the lost change was down, the survivors reused its version, and the two branches mixed later. The first change after an abandonment
therefore skips 2^24 versions, and marks the abandoned node so that it happens once.

## Tests

`TestSystemGroupRegainsALostDirectoryChangeFromACache` got that error before the fix, and `TestLostDirectoryChangeDoesNotReplaceALaterOne` lost an
acknowledged setting. The finder's script exits with 0.

## Cost

One full directory change per abandonment, and about three more bytes in each later replica ID.

## Not covered

If the lost change added a node or a group, and all nodes that know it are down until the survivors have changed the directory, such a node ignores the shorter
directory. Its loops index both lists, so they cannot shrink. A later join also reuses the lost node ID. `TestNodeWithALostJoinInItsDirectoryFollowsTheSystemGroup`
is the expected failure.
