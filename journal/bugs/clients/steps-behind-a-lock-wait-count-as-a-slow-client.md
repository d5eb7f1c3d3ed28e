# Steps behind a lock wait counted as a slow client

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** 60 `Transact` streams each pipelined 4 MiB behind a read that waited for a lock. Other clients' reads above 4 KiB got `OVERLOADED`, and after 5 s
the node closed the connection.

**Cause.** The [buffer budget](slow-clients-exhaust-memory.md) took input that the node itself did not read for a stalled client. The first
[refusal of single uploads](burst-of-unary-commits-closes-grpc-connection.md) did not help: it began at 256 MiB, above the 192 MiB at which the budget acts, and a waiting step ignored it.

**Fix.** Unary and `Transact` calls have their own limit of 128 MiB. A refusal aborts the call's transaction, so its waiting step fails with a definite `OVERLOADED`.

**Tests.** `TestStepsBehindALockWaitAbortOnlyTheExcessTransactions` fails without the fix. `TestUploadLimiterRefusesAStalledUploadBeforeTheGrowingOne` covers the choice.

**Cost.** A burst of uploads is refused earlier.

**Result.** In the finder's script, all 58 reads succeed and the connection stays open. Of the 60 transactions, 12 commit, 44 get `ABORTED`, and 4 get `RESOURCE_EXHAUSTED`
before their first step was read. The script accepts no such code, so it still reports a fault.
