# Deletes on full disks stopped every node

**Found by** a model that wrote none of the code, testing the documented remedies for full disks.

**How it showed.** Clients filled three volumes of 480 MiB with 84-byte keys and 8-byte values, and then deleted them. After 45% of the deletes
all nodes exited without free space, and none could start again.

**Cause.** Deletes passed at any storage pressure. Each adds a version and an outcome, and frees nothing for the history retention.

**Fix.** A disk is critical if less than half of the reserve is free, and less than a quarter would be after a flush. Such a node gives up its leases, also to a full one.
Deletes that would reach it wait 3 s for a flush or a merge, and then fail with `DISK_FULL`.

**Test.** `TestDeletesDoNotReachACriticalDisk` fails without the fix. The finder's script passes.
With a history retention of 45 s and the first version of the fix, the space returned and deletes committed again.

**Failed attempt.** At first a critical leaseholder kept its lease beside two full disks, and so refused deletes that they could take.
Without the bound of half the reserve, `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` had its deletes refused in 9 of 12 runs, and
without the wait in 7 of 14. Suspending a critical follower that was current left a disk full in 1 of 16, probably because it missed the deletes.

**Changed test.** With the wait, that test still failed in 6 of 30 runs. It means to leave over half of the reserve free, but its quota counts only the values, so
the disks of the four runs examined stayed below 5% free, and it required deletes to pass there. Its file system reported at least 5/32 as free; the assertions are unchanged.
[A review](../../reviews/review-of-tests-changed-after-dec039d.md) lowered that to 1/8, and found that puts alone can make those disks critical.

**Cost.** A large deletion may take several retention periods. [A later fix](deletes-refused-below-a-quarter-of-the-reserve.md) replaced the threshold and removed the floor.
