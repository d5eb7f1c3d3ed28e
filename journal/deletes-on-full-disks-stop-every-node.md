# Deletes on full disks stopped every node

**Found by** a model that wrote none of the code, testing the documented remedies for full disks.

**How it showed.** Clients filled three volumes of 480 MiB with 84-byte keys and 8-byte values, and then deleted them. After 45% of the deletes
all nodes exited without free space, and none could start again.

**Cause.** Deletes passed at any storage pressure. Each adds a version and an outcome, and frees nothing for the history retention.

**Fix.** A full disk is critical if less than a quarter of the reserve would be free after a flush. Such a node gives up its leases, also to a full one, and
is suspended if the group commits without it. Otherwise deletes fail with `DISK_FULL`.

**Test.** `TestDeletesAreRefusedOnlyIfTheMajorityNeedsACriticalDisk` fails without the fix. The finder's script passes: the deletes end after 29%, with
19 to 25 MiB free. One row of `TestDiskPressureCountsUnflushedBytes` expects the new level, and two more rows check its threshold.

**Failed attempt.** At first a critical leaseholder kept its lease beside two full disks, and so refused deletes that they could take.

**Cost.** A large deletion may take several retention periods. If other files make a majority critical, deletes are no remedy.
Refused and condition-only transactions still write to the log, and nothing bounds that.
