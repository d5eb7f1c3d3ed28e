# The span locks of a commit filled one entry

**Found by** the model that built [the pieces of large requests](../../transactions/large-requests.md), as a case that those left out. Another ran it on real processes.

**Symptom.** A transaction scanned 9,900 spans with bounds of 4 KiB, and wrote one key. Its commit held up a put for 3.3 s, and two further such commits failed as unavailable.

**Cause.** Only writes left in pieces. All span locks of a group, here 80 MB, went into one Prepare and one entry.

**Fix.** If the bounds exceed a piece, the commit first sends the spans in pieces, as Prepares without a record. It already did that for the keys that it had only read.
All three commits then succeeded, and the slowest put took 0.39 s (3 nodes and the client on 4 cores, one run each).

**First attempt.** It also sent the pieces of a commit above `max_lock_bytes`, which `TestCommitAboveTheLockLimitSendsNothing` caught.

**Tests.** `TestSpanLocksOfACommitLeaveInPieces` was an expected failure. `TestEachPieceOfSpanLocksIsValidated` and `TestRecoveryAbortsACommitThatLacksAPieceOfSpanLocks` are new.
The seeds' keys are short, so 4100001 to 4100250 were also run with one span per piece, and passed.

**Cost.** Such a commit takes 4 ms per 512 KiB of bounds, during which an older transaction can wound it.

**Not covered.** The record had a key of each locked range. After a scan of 8,000 ranges with bounds of 4 KB, it had 32 MB, and
a put waited for up to 1.2 s, against 1.9 s before. [A later fix](record-lists-every-scanned-range.md) bounds it.
