# An exhausted disk and a log-only node waited for each other

**Found by** a model that wrote none of the code, testing the operator's remedies on real processes.

**Symptom.** Node 1 had an exhausted disk and had missed writes, and a table of node 2 was truncated. A node added to the zone of node 1 got no replica within 60 s.
`node decommission` was refused, only one disk had all rows, and puts failed.

**Cause.** A log-only node replaces itself only while both other voters are current. Placement saw two unhealthy voters, and moved one of them only if both disks were exhausted.

**Fix.** `findLaggingNode` also moves the exhausted replica if the other one responds and reports a full disk, as a log-only node does. Only the start of the move changes.
The leader still promotes the learner once it has all rows, in a joint configuration, and approves the log-only node's replacement after that.

**Not changed.** `node decommission` of the exhausted node is refused until its replicas have moved, which they now do without it.

**Test.** All four cases of `TestReplicasLeaveAnExhaustedDiskBesideALogOnlyNode` time out without the fix. Three of them restart the leader, the log-only node or the receiver during the move.
The finder's script exits 0.

**Cost.** None is known.
