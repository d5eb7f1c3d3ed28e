# The overwrite of a transaction's own old add conflicted

**Found by** the model that [limited the sums per entry](end-of-a-pending-add-stalls-all-replicas.md), as a cost of that fix.

**Symptom.** A transaction added to a hot key, and put it after more than 131,040 other adds, which is 3 s at 50,000/s. It got a conflict. dec039d committed it.

**Cause.** An overwrite waits until the sums of its key's deltas are stored. The transaction's own pending add held those deltas, so the wait could not have ended.

**Fix.** Once no other lock blocks the overwrite, the transaction can commit only above the leaseholder's clock. A new command, `RaiseAdds`, records that for
the key's pending adds. Their deltas become an ordinary sum backlog, for which the overwrite waits while other adds continue.

**Rejected without a trial.** Accepting the overwrite at once would store all sums in one entry, which was the earlier bug.

**Tests.** `TestOverwriteOfAnOwnOldAddKeepsEveryVersion` failed before the fix. It includes a lease move, a handover, a power loss and a rollback.
`TestPutAfterAnOwnAddBehindManyDeltasIsAccepted` uses the real limit, and replaces the test that expected the conflict.

**Cost.** A new kind of log command, which earlier releases cannot replay.
