# What 60 nodes write, and when

## Problem

Sixty local nodes at 50,000 transfers/s wrote about 10.5 KB per transfer, or 500 MiB/s, and the shared disk's slow phases take 420. The target was 7 KB over 3 minutes.
[The earlier division](disk-traffic.md) is for 9 nodes. One of 60 differs in two ways: it has 1 GiB of memory, so its write buffer has 64 MiB, and it flushes only 1.7 MB/s.

## Method

- **Full size:** `parakv bench --local --nodes 60 --rate 50000` without PGO, on otherwise idle machines of 32 cores. The sources are `/sys/block/vda/stat`, the nodes' counters, a block trace, and parsed segments.
- **One triple:** the same load per node for 10 to 12 minutes, on 4 shared cores. The builds ran at the same time. Only bytes are comparable: tests overloaded those cores at times, and about 2% of the transfers then timed out in every build.

```
parakv bench --local --nodes 3 --rate 2500 --duration 600s --share-cores --accounts 50000 --ranges 1000 --groups 6 \
  --node-flag=--memory-bytes=1100000000 --node-flag=--shards=1 --node-flag=--batch-interval=4ms
```

## The bytes of a transfer at b943da1c

Each column is one run at full size. A host with slower cores makes larger batches and fewer syncs.

| Part | 70 s, 12,600 syncs/s | 43 s, 25,300 syncs/s | Source |
|---|--:|--:|---|
| Entries and their headers | 3,450 | 3,450 | Decoded entries of another run |
| Padding to 4 KiB | 530 | 1,060 | 2.1 KB per sync, in parsed segments |
| Inodes | 770 | 1,200 | Three of four syncs in the trace; in the second column, the limit of one per 4 ms and node |
| Pre-written segments | 1,400 | 1,750 | The count of segments, whose start is estimated. They end after a minute, at 8.7 GB: 1,000 over 3 minutes |
| Flushes | 1,960 | 2,050 | Counter. It includes the checkpoints |
| Merges, which are still rising | 630 | 110 | Counter. They reach 1,500 over 3 minutes |
| Parity | 60 | 50 | 2.4% of both |
| Not attributed | 540 | 820 | Other processes, the end markers, and the errors of the rows above |
| **Disk** | **9,340** | **10,490** | Counter |

Only 1.4% of the syncs carry no entry, and records other than entries have 26 bytes per sync. Resolutions and cleanups already ride on entries that somebody waits for.

## Changes

### A phase for each node's flushes

All nodes flushed within the same 8 s of each 20 to 25 s. A profile had 4.7 cores of flushes in those seconds, against a mean of 1.4. The random sizes of buffers and checkpoints
would take many cycles to separate the nodes. A node's first checkpoint now comes at a fraction of the cycle that follows from its ID.

### A checkpoint with each flush

A checkpoint replaced the store's flush only after half of the log's limit, which a buffer of 64 MiB often does not reach. The checkpoint then fell between two flushes, and the log kept
up to two buffers' worth. It now replaces the flush after one segment. A node of one triple ends with **7 segments instead of 10.7**, which saves 420 bytes per transfer over 3 minutes, and shortens the replay.

Runs of 45 s at full size, in the order 1 to 6. Both changes were measured only together. The old build's segments still grow after 40 s, to 516 at 70 s.

| Variant | Runs | Highest MiB/s of a second | p50, ms | p99, ms | CPU per transfer, µs | Segments at 40 s |
|---|---|---|---|---|---|---|
| Before | 1, 6 | 799, 1,091 | 44, 14.2 | 1,359 (10,586 failed), 33.8 | 467, 473 | 427, 420 |
| **Both** | 3, 5 | 652, 737 | 14.9, 14.6 | 30.0, 35.4 | 470, 473 | 422, 424 |
| Both, and gradual flushes | 2, 4 | 645, 668 | 17.0, 15.3 | 209, 38.8 | 462, 470 | 460, 452 |

Run 1 lost 0.6 cores to its host, and the others under 0.1. **No gain in the p99 is shown.** In run 6, the seconds of a wave had a p99 of 35 to 51 ms and the others 22 to 26, whereas the new runs have mostly 24 to 35.
A cluster without spare cores collapsed as its wave began: in run 1, in the first column's run above, and in the profiled one. Four more runs lost 4 to 5 cores to their host, and had a p99 above 1 s in every variant.

### Merges no faster than their demand

Each section with a debt was merged at 1 MiB/s or more, so that an idle store finishes. For one of 60 nodes, three such sections exceed all that it flushes. The upper tier moved at a depth of 4 to 9
instead of 16, so the lower tier got its runs that much more often, and outcomes and the key log were rewritten at half their depth. The same minimum kept merges from yielding to a congested disk.
It now applies only once flushes have stopped. The test of the policy had left it out, by calling the function below it.

Merged bytes per transfer of one triple. Flushes are 2,100 in every run.

| Build | First 3 minutes | Minutes 8 to 12 | Sorted runs per node after 3 and 12 minutes |
|---|--:|--:|---|
| 17f167f2 | 1,490 | | 9 |
| b943da1c | 1,520 | | 8 |
| With the two changes above, in two runs | 1,720, 1,660 | 3,300 | 9, 19 |
| **And this one** | **810** | **2,430** | 11, 19 |

Part of the first column is only later: the upper tier now reaches its designed size. The second is a lasting gain, of which most is in the lower tier: its own merges wrote 177 MB instead of 1,511 in 12 minutes.
The early first flush and the flushes at 15/16 of a buffer had cost about 170 bytes. The planning of b943da1c merges as much as that of 17f167f2: 3,230 MB against 3,231 in 10 minutes.

### No sweep of this run's files

A log of each merge showed the upper tier being merged in place from the first round of collection on: 275 MB per node, at 1 MiB/s. That round took every partly excised file for one of an earlier run,
which [may hold a dropped value](erasure-bound.md). The files of earlier runs are now listed at the start. The cost was 1,200 bytes per transfer for over 4 minutes, once per process. Rounds begin at each quarter
of an hour, so it met some runs of 3 minutes and not others.

In minutes 4 to 7, just after a first round, merges wrote **1,860 bytes per transfer instead of 3,000**. Those are two separate runs.

### All together

One triple at 5dd92908, which also has packed entries, wrote 6,570 bytes per transfer in its first 3 minutes, against 8,990 for b943da1c and 8,900 for 17f167f2. These are the processes' own writes, without
inodes. The new run had fewer cores, and so a third of the syncs. With as many, it would have about **7,400, and 8,600 with inodes, so the target of 7,000 is missed.** No run of 3 minutes at full size was made.

## Rejected

| Option | Reason |
|---|---|
| Flush within a third of the time in which the buffer filled, instead of at 32 MiB/s | Built as 95e82f7d, and removed. The table above shows no gain, and 7% more segments |
| Avoid the inode's write | It stores the modification time, and only ext4 without a journal syncs that. On a loop device at 420 syncs/s, a sync wrote 2,515 extra bytes without a journal, 2,601 with `lazytime`, and **0 with a journal**. The only way around it is a flush through another file, which no file system promises |
| Fewer syncs at one follower | Each follower acknowledges to the coordinators of its zone, so neither is off the critical path |
| A minimum gap between syncs | Not measured. The nodes already make fewer syncs (410/s) than each group has entries (560/s), and have one in flight for 90% of the time, so a gap adds to each commit |
| Pre-write the log while idle, or start merges later | They only move bytes out of a short run |
| Smaller segments | They would save about 170 bytes in 3 minutes and none later, and recovery tells a pre-written segment by its size |

## What stands in the way

Packed entries, flushes and one merge are 7 KB in a steady state, and padding and inodes add 1.3 to 2.3 KB that only fewer syncs remove. The same profile had 1.3 cores in the background verification, which reads
21 rows per transfer. That is its designed 2 MiB/s on each of 60 nodes, and as much CPU time as all flushes.

## Wrong guesses

- That syncs without an entry were a large share. They write about 20 bytes per transfer.
- That entries had 4.6 KB. That was a remainder, and included the segments that were pre-written before the first count.
- That smoother flushes would show in the p99 of a quiet machine. They spread the same delay over all seconds.
