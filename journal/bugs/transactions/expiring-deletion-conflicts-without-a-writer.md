# An expiring deletion caused a conflict without a writer

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** A transaction read a deleted key, and failed with a conflict because the deletion passed the history retention before the commit.

**Cause.** An expired deletion reads as timestamp 0. The leaseholder's validation and the confirmation of a failed condition both took that for a change.

**Fix.** A Prepare with a read deletion carries the transaction's read timestamp. While that is above the horizon, any later write would still be
visible, so timestamp 0 is accepted. The confirmation accepts a key that was absent and still is.

**Tests.** `TestExpiryOfADeletionCausesNoConflict` fails without the fix. `TestCollectedDeletionStillInvalidatesAnEarlierRead` still passes. The finder's script exits 0.

**Cost.** 9 bytes in such a Prepare. A transaction that is older than the whole retention can still conflict.
