# A scan of a hot span conflicted until its deadline

**Found by** a model that wrote none of the code, as a lead without a script. It was reproduced in the simulation.

**Symptom.** A transaction that scanned a span with a fee account and then wrote anything lost in every attempt.

**Cause.** A retry locked the keys of its conflicts only if it read them with `Get`. Nothing could lock a span between a scan and its commit.

**Fix.** `ScanRequest.for_update` reserves the keys that a page covers, and reads the page again. `RunTransaction` sets it after two conflicts, for spans
with a key of those conflicts. The reservation is only in memory, and the commit still validates the span.

**Tests.** The scan cases of `TestEveryKindOfTransactionFinishesBesideHotKeys`, `TestScanForUpdateLocksOnlyTheKeysOfItsPage`,
`TestQueueOfScansForUpdateCommitsWithoutStoppingTheAddsInItsSpan` and `TestSecondRetryLocksTheScannedSpanOfItsConflict`. The random simulation sets the field on a fifth of its transactions' scans.

**Failed attempt.** With shared reservations, transactions that also insert into the span aborted each other. At 125 per second in the simulation they took
up to 7.4 s, and adds up to 3.8 s. Reservations therefore exclude each other, and waiting writers go first between two: 3.4 s without a failure, and 60 ms for adds.

**Costs.** Writers of the span wait for the scanning transaction. Such transactions commit one at a time, so a sustained excess is refused with
`OVERLOADED`, like that of a key. Without that limit it timed out, which `TestExcessScansForUpdateAreRefusedInsteadOfTimingOut` shows.
Without the adds, the same overload took up to 2.2 s, against 1.2 s with 23 of 250 refused before.
