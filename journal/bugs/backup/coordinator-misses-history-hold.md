# A coordinator that had missed a hold reported expired history

**Found by** a model that wrote none of the code, by reading. The model that fixed it reproduced it.

**Symptom and cause.** It gave the final `HISTORY_EXPIRED` from its cached directory, which ends a backup.

**Fix.** It refreshes the directory first. Without the system group, it passes the read to the leaseholders, which know what they have collected.

**Test.** `TestCoordinatorThatMissedAHistoryHoldReportsNoExpiry` failed before.

**Cost.** An expired read costs a call to the system group, and waits up to 1 s for it.
