# At a signal, `changes` truncated a line and printed no resolved timestamp

**Found by** a model that wrote none of the code, testing the clients at 17f167f2.

**Symptom.** With a consumer of 100 lines/s, the output ended within a transaction, after its intact timestamp, and the exit code was 1. Resuming from that timestamp skipped the transaction.

**Cause.** After a signal, a write had 1 s for a whole buffer of 64 KiB, which did not end at a line.

**Fix.** Output other than a regular file gets pieces of up to 4 KiB that end at a line, and the second applies to each piece. `changes` stops at the first event after the signal. A consumer that has stopped reading can still get the start of a line above 4 KiB, with exit code 1.

**Test.** `TestInterruptedChangesEndWithAWholeLine`.
