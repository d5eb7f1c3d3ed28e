# A node's own writes overran its disk reserve

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** On three volumes of 1 GiB, large puts got `DISK_FULL`, and all three nodes then exited for lack of space, also at each later start.

**Cause.** The monitor compared only the free bytes with a reserve of a quarter of the disk. Hundreds of MiB that were accepted but not flushed
still had to be written, some of them twice: as locks in a checkpoint, and as rows.

**Fix.** The monitor counts the unflushed bytes of the log or the write buffers. Once twice those would leave under half of the reserve, it reports a
backlog, which postpones large writes, and starts an unpaced checkpoint. The disk counts as full if one flush would leave under an eighth.
While much is unflushed, it checks every 50 ms.

**Test.** `TestDiskPressureCountsUnflushedBytes` fails once the rule ignores the unflushed bytes. The finder's script passes: 376 puts of 1 MB, then `DISK_FULL`, and no exit.

**Rejected.** Subtracting all unflushed bytes from the free space would give a definite `DISK_FULL` that the next flush disproves.
A shorter checkpoint interval on small disks would write the locks of large transactions more often.

**Cost.** More checkpoints near the reserve. The documented least disk is 256 MiB, because a follower may use half of its reserve.
