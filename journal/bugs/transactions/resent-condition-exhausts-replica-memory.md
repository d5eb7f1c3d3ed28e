# A repeated condition exhausted the memory of all replicas

**Found by** a model that wrote none of the code, testing roles and input limits.

**Symptom.** A transaction checked a value of 1 MiB and then put a few bytes to that key in 180 steps. Each replica grew by over
1 GiB, and several such transactions stopped a majority.

**Cause.** Every Prepare carries a key's whole folded write, so the expected value was replicated and kept 180 times. The
coordinator's budget counted only what the client had sent. A record key of 4 KiB, which every Prepare repeats, was a second way
to lock far more than that.

**Fix.** Once a key with an expected value has been sent with an effect, its later changes wait for the commit. The key already has
the lock that they need. Locks beyond the size of the steps count against the coordinator's budget.

**Rejected.** Omitting the condition from later Prepares is wrong if one of them overtakes the first. A digest would make the
leaseholder hash 1 MiB for each step of a few bytes.

**Tests.** `TestExpectedValueIsNotReplicatedWithEachStep` and `TestLocksCountAgainstTheBudgetOfTheirCoordinator` failed before the
fix. `TestRepeatedLargeConditionExceedsTheLockLimit` relied on the bug, and `TestCommitAboveTheLockLimitSendsNothing` replaces it.
The finder's script exits 0.

**Cost.** A condition that follows such a write can be reported as late as the commit. A transaction with over 32 KiB of locks is
large, and can get `OVERLOADED`. Locks are bounded for each coordinator and each group; no budget sums those of one replica's node.
