# Incomplete copies of a data directory

## Problem

An operator copies all nodes with `rsync -a` while they run, stops them, and copies again. rsync skips a file of equal size and
whole-second modification time. A segment is pre-written and overwritten, so its last writes can change neither. All three
copies then lacked the last commits, agreed with each other, and reported a healthy cluster.

## Why the checks missed it

Every disk fault of the simulation hit one zone, and restored all files from one instant. The peers' records of a log's
position are in their own last batches, so three outdated logs confirm each other.

## Options

| Option | Result |
|---|---|
| Advance the modification times of the log's files by 1 s at a clean stop | Chosen. The second pass then copies them: 0 outdated files in 3 attempts. It does nothing after a kill, or for `--size-only` |
| Record the log's end only at a clean stop | Rejected: with SIGKILL in place of SIGTERM, all three copies were outdated in 3 of 3 attempts, and no file differed in name, size or second |
| Change a file's size in each sync | Rejected by reasoning: a metadata update can wait for the file system's journal on the commit path |
| Append the durable end to a marker file, 10 ms after a sync, on another goroutine | Built first (d305901). 6 of 1,500 seeds failed: a quiet node's only sync after the live pass came within 10 ms of its kill |
| The same, but at once after a pause, and then at most every 10 ms | Chosen. After SIGKILL, all 3 attempts were rejected with the segment's name, also with a single commit between the passes |
| The same, and also at once for the first batch of each segment | Added after three more seeds failed. See below |
| Checksum every file at a clean stop | Rejected by reasoning: a stop would read the whole store. The store only appends, so an inventory of sizes suffices, and block checksums cover the rest |
| Quarantine an incomplete copy, like other damage | Rejected: the original is intact, and three quarantined copies are a lost cluster. The node exits |
| Exit for any mismatch, also in the original | Rejected: a node with a damaged disk has to recover without an operator. The marker and the inventory hold their own file IDs, which tell a copy from the original |

## A kill soon after a segment switch

Seeds 102716, 107699 and 110394 reported data loss after a move. The report was right: the copy lacked the last 4 to 8 KiB of the
log, and the node had accepted it. Only a peer's record of the log position revealed the loss.

The interval assumed that the first write that a copy lacks follows the live pass within milliseconds, long before the kill. That
holds only for the segment that was active during the pass. In these seeds that segment had since grown or been truncated, so it
hid nothing. The log then switched to a spare that the live pass had copied, and the kill came before the next entry. In seed
102716 the switch came 1.6 ms before the kill, and the last entry 9.7 ms before it.

| Option | Result |
|---|---|
| Let the simulation accept the report | Rejected: the live pass was far outside the known window, and the peers' copies can be outdated too |
| Append an entry at once after a segment's first batch | Chosen. The three seeds now reject the copy. It adds at most one task and 28 bytes per segment |
| Append that entry before the sync reports its result | Rejected by reasoning: it would close the remaining wake-up window, but an append can block the event loop on the file system's journal |

## Cost

`FinishSync` with and without the marker and the shared word of [restart-confirmation.md](restart-confirmation.md), in five alternating
rounds each, on ext4 and a machine with a load average of 37:

| Syncs | p50 without | p50 with | Whole sync, p50 |
|---|--:|--:|--:|
| Back to back | 0.28 µs | 0.34 µs | 306 and 328 µs |
| 20 ms apart | 2 µs | 28 µs | 589 and 605 µs |

A sync after a pause wakes a thread. Starting the timer before the write would hide that, but delays the entry by up to the
timer's resolution of 1 ms.

## The last milliseconds before a kill

On the same machine, the shared word of the last batch already showed that such a copy is outdated. But an ordinary older copy looks the same, and must
recover without an operator. A second shared word now has the marker's last entry. A copy with that entry and without the last batch is rejected. The word is
masked with the marker's file ID, because the marker of a new run starts at the position at which that of the previous run ended.

## Not covered

- On another machine, the last 20 ms before a kill. [An entry per sync](../bugs/recovery/copies-of-two-killed-nodes-lose-a-commit.md) has since replaced the interval and the second word.
- A copy of a running or killed node whose `END` file is outdated too, as when the last pass never ran. It is a consistent older copy.
