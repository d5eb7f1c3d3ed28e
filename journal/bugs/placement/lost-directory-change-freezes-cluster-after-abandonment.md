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

If every node with the lost change was down until the survivors had changed the directory, [the history branched](directory-history-branches-at-abandonment.md).
