# Adds starved a transaction with many reads

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** Beside 500 adds per second over 200 accounts, a transaction that read each account failed after 29 s and 47 to 75 attempts.

**Cause.** A conflict names one key, and a retry locked only the keys and spans of its conflicts.

**Fix.** After conflicts on three different keys, every read of `RunTransaction` takes locks.

**Test.** `TestRetryLocksAllReadsAfterConflictsOnSeveralKeys` failed before. The finder's script commits in 4 attempts: 5.0 s with scans, and 1.9 s with gets.

**Cost.** Writers of everything that such an attempt has read wait until it ends.
