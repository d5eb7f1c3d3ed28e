# Restarted nodes opened a half-restored cluster

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** After an interrupted restore and a clean restart, a triple without the system group reported keys of the backup as absent, and accepted a write that ruined the restore.

**Cause.** A directory change went to the store's write buffer, which has no log, and took effect at once. A restart returned to the last flush, while the Raft log replayed the restored rows.
The end of a restore, history holds, addresses, node states and settings were forgotten in the same way.

**Fix.** A node flushes before it publishes any change of the nodes, the settings or the maintenance state. Groups, ranges and handovers may still be outdated after a restart, which only costs redirects, because each
group's log is the authority on them. A flush for each of those frequent changes would add many small sorted runs. A node that was absent is [another case](paused-node-serves-half-restored-cluster.md).

**Test.** All five cases of `TestPublishedDirectoryChangeSurvivesAPowerLossWithoutTheSystemGroup` failed before. The finder's script passes.

**Cost.** Each such change, including the renewal of a history hold, flushes every node's store, and later changes wait behind it. The first version [could fall behind](../placement/slow-disk-never-publishes-directory.md).
