# A burst of puts passed between two disk checks

Found by a model that ran `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` on busy cores.

**Symptom.** In about 1 of 50 runs, a delete got `DISK_FULL`.

**Cause.** After a checkpoint, the node scheduled its next check 200 ms later. Puts of 3.9 MB arrived meanwhile and took the whole reserve of 4 MiB, so the disks were depleted.

**Fix.** Each tick compares the growth of the log with 1/16 of the free space or the reserve, and checks the disk once it is reached. That needs no system call.

**Test.** `TestGrowthOfTheLogStartsADiskCheck`. One tick of 50 ms can still overrun a reserve of 4 MiB, so the server test always sets its quota to 4/3 of the stored values, also after a late refusal.
