# Refused puts used up the disk reserve

Found by a model that wrote none of the code, testing the fixes for full disks. The model that fixed it found the last three causes below.

**Symptom.** Other files left 14 to 25 MiB on three volumes of 512 MiB, with memtables of 8 MiB. 32 workers repeated refused batches without a backoff. Nodes exited with `ENOSPC` within 8 s, and again at their restart.

**Cause and fix.** The sizes of a node's own writes followed its reserve or a constant. They follow the space that is free.

| Write | Fix | Test that fails without it |
|---|---|---|
| The abort of a refused transaction | A coordinator that knows of the full disks refuses before it sends anything. That is final, because no other accepts the ID | `TestRefusedCommitsAppendNoEntry` |
| A new log segment of 16 MiB, beside up to 256 MiB of spares | The log reuses two segments, and keeps fewer spares. Checkpoints start at 1/16 of the free space | `TestNearlyFullDiskGetsTheSpareSegmentsAndNoNewOne` |
| [The outcomes of commits without writes](read-only-transactions-fill-disks.md) | A scarce disk refuses them | `TestScarceDisksAcceptOnlyDeletes` |
| The held locks of large deletes, again in each checkpoint | A full node reports a limit per group, and merges replaced checkpoints at once | `TestFullDisksLimitTheLocksOfDeletes`, `TestFullDiskKeepsNoReplacedMetadata` |
| Merges, which keep each input until they have passed its last key | Tables fit the disk, outputs fit the free space, and merges pause | `TestFlushFitsItsTablesToTheDisk`, `TestMergeWritesAFractionOfTheFreeSpace`, `TestRowMergesLeaveTheLastFreeBytes` |

On real processes with 14, 20 and 25 MiB free, 179,695 refusals left the free space unchanged. All nodes were then killed and restarted, 200,000 deletes took 9 s, and puts committed again.

**Failed attempts.** With only the first three fixes, 32 concurrent deletes of 4 MB each still ended all nodes, also on disks of 256 MiB without other files. One limit for all transactions then made them
abort each other: 10 of 35 committed in 50 s. With half of it kept for the oldest, all committed in 28 s.

The first version wrote smaller segments. A restart takes a short segment for a truncated one, so after a kill of all nodes no group served. Its test had compared the records, but not `IsDamaged`.
The figures above are from that version.

**Cost.** Disks below 8 GiB have smaller tables, and the log recycles fewer segments below 512 MiB of free space. Large deletes can be refused on a full disk. A coordinator without heartbeats from the full nodes
still causes aborts, which the checkpoints remove. `HeartbeatReply` has another field.

**Limit.** If other files leave less space than the tables that one merge overlaps, merges can pause before they have freed any. The disk is then depleted, and the node keeps running.
Below 4 MiB they do not start, even for garbage (`TestMergesFreeGarbageWithTheLastFreeBytes`, an expected failure). No fix was tried: garbage is only estimated, and
a file is freed only with its last key, so a merge could spend the space that keeps the node running. A lower threshold would only move the limit.
