# A failed condition ignored the transaction's scans

**Found by** three models that wrote none of the code, testing transactions, histories and the clients.

**Symptom.** A transaction scanned two balances, another moved money between them, and the first then debited what it had
read. It got a final `CONDITION_FAILED` with the new balance, so it had seen half a transfer. A payment that scanned for its
own receipt could be told "insufficient funds" although its duplicate had paid.

**Cause.** The read that confirms a failed condition compared the transaction's point reads with its new snapshot, but not the
scanned spans. Neither did the shortcut that uses the version in the rejection.

**Fix.** The confirming read extends the transaction's snapshot like any other read (`coordinator/condition.go`). If a key of the
conditions is newer than the scans, the spans are validated, and a change is a conflict. Otherwise the condition is reported at
the scans' timestamp, so a busy span does not turn every decline into a conflict. A transaction with scans skips the shortcut,
because a rejection does not say from when its version is valid.

**Tests.** `TestConditionThatFailsAfterAScannedSpanChangedIsAConflict` and `TestFailedConditionHasATimestampAtWhichTheScansHold`
failed before the fix. The finder's script exits 0.

**Cost.** A decline after a scan takes up to two more round trips.
