# The read that confirms a failed condition had no memory budget

**Found by** a model that wrote none of the code, attacking the fix that exempted this read from the limits of a client's read. No release had this bug.

**Symptom.** 80 clients with 10,000 conditions each, of which the last failed, took a node with `--memory-bytes` of 512 MiB to 1,632 MiB.

**Cause.** The read holds up to 2 KiB of each value, about 30 times the size of its condition, and nothing counted those bytes.

**Fix.** They count as the transaction's own, against its coordinator's budget. Beyond that budget, the aborted transaction fails with the retryable `OVERLOADED`.

**Test.** `TestConfirmingReadsCountAgainstTheBudgetOfTheirCoordinator` fails without the fix. The finder's script decided nothing: on cores that other work
saturated, it exited 0 with and without the fix, with peaks of 855 and 769 MiB, and almost no batch was answered.

**Cost.** While large transactions fill the budget, a failed condition whose transaction and values exceed 4 KiB is reported only by a retry. Rows of a repeated round count twice.
