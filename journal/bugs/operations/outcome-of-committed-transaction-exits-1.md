# `outcome` exited with code 1 for a committed transaction

Found by a model that wrote none of the code, testing the clients.

**Symptom.** With its output on a full disk, `parakv outcome` exited 1 for a commit. `get` exited 5 for an absent key, and hid that its rows were not written.

**Cause.** Only the write commands kept the outcome's code after a failed print, and `get` preferred its own error to that of the flush.

**Fix.** `outcome` and the writes share `reportOutcome`. A read reports the failed flush first.

**Test.** `TestFailedOutputChangesTheExitCodeOfAReadButNotOfAnOutcome` failed before. The finder's script passes. The fix has no cost.
