# A partition between two whole groups kept a lock

**Found by** a model that wrote none of the code, testing [an earlier fix](partial-partition-keeps-an-aborted-lock.md) on real processes.

**Symptom.** Nodes 1 to 3 lost their links to nodes 4 to 6. A balance stayed locked throughout, although nodes 7 to 9 reached all.

**Cause.** That fix tried as proxies only the nodes that share a group with the leaseholder.

**Fix.** Each round of probes also goes to the current proxy and to three further nodes in rotation.

**Test.** `TestRecoveryCrossesAPartitionBetweenTwoWholeGroups` failed before the fix. The finder's script exits 0.

**Cost.** Up to four more probes per round. If only one of 60 nodes reaches both groups, finding it takes up to 20 rounds, or 2 s.
