# Refused puts used up the disk reserve

Found by a model that wrote none of the code, testing the fixes for full disks. **It is open, and no fix was tried.** dec039d has it too.

**Symptom.** Other files left 14 to 25 MiB on three volumes of 512 MiB, with memtables of 8 MiB. 32 workers repeated refused batches without a backoff. Nodes exited with `ENOSPC` within 8 s, and again at their restart.
Disks that only puts and deletes had filled survived for the 60 s of the test.

**Cause, from the logs.** The abort of a refused transaction is an entry. The log then pre-writes a segment of 16 MiB without a check of the free space, and leaves the partial file behind.

**Test.** `TestRefusedTransferWritesNothingToCriticalDisks` is expected to fail.
