# A Python or TypeScript batch committed after its ambiguous error

**Found by** a model that wrote none of the code, testing the clients. v0.1.2 and v0.2.0 have it.

**Symptom.** After a few restarts of nodes, a proxy held a batch for its whole timeout. The client raised `AmbiguousCommitError`, a read found no row, and the batch then committed: in 9 of 24 runs with the default timeout, and in all with 30 s.

**Cause.** Cluster time runs 1% slow while it leads wall time. Both clients put their whole timeout into the ID's deadline, and waited for it on their own clocks. Go and the nodes take 98%, but the reference's recipe for IDs omitted that.

**Fix.** Both clients and the recipe take 98%. Interactive transactions were not affected, because a node builds their IDs.

**Test.** `TestDeadlineOfAnIDPassesWithinTheTimeoutOnASlowClusterClock` failed in both clients without it. The finder's script has 0 of 8, against 8 of 8.

**Cost.** A batch has 2% less time.
