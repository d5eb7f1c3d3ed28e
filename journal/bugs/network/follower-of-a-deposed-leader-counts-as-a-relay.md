# The follower of a deposed leader counted as a relay

**Found by** a model that wrote none of the code, testing [recovery across partitions](../transactions/partial-partition-keeps-an-aborted-lock.md) on real processes.

**Symptom.** After a lease move in a partial partition, each transfer through one coordinator locked a balance of a healthy group for about 70 s.

**Cause.** The coordinator reached only a follower that had missed the new term. Each of its answers to a probe ended the outage, and the relayed call's redirect began another.
The group therefore never counted as unavailable: commits took locks, and their aborts never gave up.

**Fix.** A relay ends an outage only once the leader that it names has answered a probe through it.

**Test.** `TestFollowerOfADeposedLeaderIsNoRelay` failed before the fix. The finder's script exits 0.

**Cost.** A relayed route starts one relayed round trip later.
