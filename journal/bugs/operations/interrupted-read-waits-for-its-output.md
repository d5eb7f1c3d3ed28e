# An interrupted read command waited for its output

**Found by** a model that wrote none of the code, as a lead from testing the clients.

**Symptom.** `get`, `scan` and `export` ignored the first SIGTERM while their output pipe was full.

**Cause.** The write ignored the context.

**Fix.** After an interruption, a write that stays blocked for 1 s is abandoned, also that of the error message. Write commands still wait to print their outcome.

**Test.** `TestInterruptedReadDoesNotWaitForItsBlockedOutput` failed before.

**Cost.** One goroutine and one copy per output buffer.
