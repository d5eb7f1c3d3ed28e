# A coordinator that was cut off from one group held locks for seconds

**Found by** a model that wrote none of the code, testing [recovery across partitions](partial-partition-keeps-an-aborted-lock.md) on real processes.

**Symptom.** A coordinator lost its links to one group with transfers in flight. Their balances in fully connected groups stayed locked for 1.7 to 2.9 s, where 1 s is promised.

**Cause.** It still answered heartbeats and pushes, so no recovery began until it gave up after 1.5 s and was pushed again.

**Fix.** It answers a push with "stale" if its commit needs a group to which it has no route, and of which it suspects a majority. Recovery is safe beside a live coordinator.

**Rejected,** by reading the code. Giving up sooner would make commits ambiguous after a short interruption.

**Test.** `TestCoordinatorThatIsCutOffFromOneGroupLeavesItsLocksToRecovery` failed before the fix, with 1.8 and 2.7 s. The finder's script exits 0.

**Cost.** Recovery can abort such a commit although the links return within 1.5 s. The error is retryable.

**Open transactions.** A model that tested this fix showed that an open transaction whose read waits for such a group still kept its locks for 1.5 to 1.8 s. Pushes of an old lock are a second apart,
so the coordinator's own timer now aborts it once that group has been cut off for 400 ms. It has no record yet, so that abort is certain.
`TestOpenTransactionOfACutOffCoordinatorLosesItsLocksWithinASecond` failed before, with 1.8 s.

The first version measured that time per transaction. A further test showed that four retrying transactions then kept a key locked in turns, for 1.5 s. The router now measures it per group,
so a retry aborts at the next tick. `TestRetryOnACutOffCoordinatorLosesItsLocksAtOnce` failed before, and the finder's put now ends 0.5 to 0.6 s into the partition.

The cost is that an open transaction with locks no longer outlasts such an interruption of 0.8 to 1.8 s, also if two of the group's nodes are paused. `TestOpenTransactionOutlastsAShortPartitionOfItsCoordinator` covers 600 ms.
