# Batches of puts stayed collapsed after a pause

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** Three nodes committed 2,000 batches/s of 10 puts on 5,000 keys in 4 ms. After one pause of 2 s, over 90% failed until the load ended.

**Cause.** A transaction that waits for a lock keeps its other locks and leaves the admission window, so the whole backlog started at once. Its transactions
waited for each other, and each arrival joined them. Only interactive transactions had a limit.

**Fix.** While conflicts outnumber commits, transactions on keys with a recent conflict wait at their coordinator before they take a lock. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestLoadRecoversAfterAFault/puts` failed with a median of 1.0 s after a pause and 1.9 s after a burst, against 28 ms.
`TestExcessOfConflictingTransactionsWaitsWithoutLocksAndDelaysNoOtherKey` failed with 2,940 aborts for 435 commits. With the fix, no batch of the finder's script fails.
