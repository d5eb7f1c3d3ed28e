# A node with a slow disk stopped following the directory

Found by a model that wrote none of the code, testing the fixes of the operator's tools.

**Symptom.** After 58 small exports, a node with syncs of 100 ms ignored its drain for over a minute.

**Cause.** The [flush before a directory change](../backup/restarted-nodes-serve-half-restored-cluster.md) introduced it. Each change queued a flush of its own, and nothing was published until the queue was empty.

**Fix.** One flush runs at a time. At its end, the version from its start is published, and one more flush covers all later changes. A change therefore waits for at most two flushes.

**Test.** `TestNodeWithSlowFlushesKeepsUpWithFrequentHistoryHolds` failed before. Its first version passed without the fix, because it slowed a node that fetches changes only once a second. The finder's script passes.
