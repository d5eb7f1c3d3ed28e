# One follower's slow disk failed transactions of 500 writes

**Found by** a model that wrote none of the code, trying other systems' bug reports.

**How it showed.** With one volume limited to 2 MB/s, such transactions stalled for 15 to 40 s, while small ones committed.

**Cause.** The backlog of any voter's store made the leaseholder drop each Prepare of 32 KiB or more.

**Fix.** A follower with a backlog is [suspended](../storage/one-nearly-full-disk-stops-writes.md), and catches up later. Large writes are postponed only for the
leaseholder's own backlog, or that of a follower that the majority needs.

**Test.** `TestBacklogOfOneFollowerDelaysNoWrite` fails without the fix. In the finder's script none failed, and the slowest took 96 ms.
`TestBacklogOfAMajorityDelaysALargeWriteButNoTransfer` replaces a test that asserted the veto.

**Not changed.** A postponed Prepare still waits for its coordinator's re-send, which is what slows a bulk load to the pace of two disks.

**Cost.** A bulk load runs at the pace of the second fastest disk, so the third may need a snapshot.
