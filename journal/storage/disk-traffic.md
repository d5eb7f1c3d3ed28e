# What reaches the disk, and what delays a sync

## Problem

Nine local nodes at 50,000 transfers/s wrote 440 to 620 MiB/s to one virtual disk, whose throughput seemed to be throttled. The
sustained peak followed the disk, and 90% of the slowest transfers overlapped a slow write of the log.

All machines are Firecracker guests on AMD EPYC, with one virtio queue, no FUA, and ext4 without a journal, mounted with `discard`.
The product's figures are the differences of `/sys/block/vda/stat` and of the nodes' `/metrics` during `parakv bench --local`.

## The bytes of a transfer

A transfer has 0.6 KB of keys and values, so three replicas that write it to a log, a flush and one merge need **5.4 KB**. These are
bytes per transfer on 9 nodes at 50,000/s, from second 40 to 65, at d70d8c0. Each column is one run. Each node flushes only about five
times in that window, so the rows of the store are uncertain by a tenth.

| Part | Uncompressed | Snappy | Source |
|---|--:|--:|---|
| Flushes | 2,760 | 2,400 | Counter |
| Merges | 2,310 | 1,760 | Counter |
| Parity | 120 | 100 | 2.4% of both |
| Padding of each batch to 4 KiB | 540 | 590 | Half a block for each of 13,000 to 14,000 syncs/s |
| Inodes | 200 | 190 | 2,400 metadata writes/s in a block trace |
| Log records | 4,220 | 4,260 | The rest. Sector checksums are 0.8% of it, and a record's and its entry's headers about 30 bytes |
| **Disk** | **10,150** | **9,300** | Counter |

No block of the log is written twice, and no segment is pre-written in a steady state: six nodes at 16,700/s created 15 or 16 segments in
their first 30 s, and at most two more in the next 5 minutes. A sync is one data write and one flush, of which concurrent syncs share half, and every fifth
sync also writes its inode. The device gets 16,000 to 18,000 writes and 6,000 flushes per second.

The tables of a flush, in bytes per row:

| Row | Key and value | Stored key and value | In a table | With Snappy | Rows per transfer and replica |
|---|--:|--:|--:|--:|--:|
| Version | 75 | 39 + 56 | 95 | 77 | 8 |
| Outcome | | 52 + 8 | 59 | 36 | 1 |
| Key log | | 5 | 5 | 5 | Up to 9 |

A stored key adds 11 bytes of the store and 8 of Pebble. Prefix compression saves about as much as the row's lengths and filter bits cost.
Checkpoints were 28 bytes per transfer and replica at 5,000 transfers/s on 3 nodes.

## The disk by itself

```
go test ./internal/storage/raftlog -run '^$' -bench DiskThroughput -benchtime 45x
GOMAXPROCS=64 go test ./internal/storage/raftlog -run '^$' -bench DiskLatency -benchtime 1x
```

| Nine threads with `O_DIRECT` and `O_DSYNC` | Result |
|---|---|
| Overwrite 144 MiB in 4 KiB | 21,000 to 24,000 writes/s |
| The same in 32 KiB | 550 to 590 MiB/s |
| The same in 512 KiB | 1,900 to 2,360 MiB/s in each of 45 s |
| Append to new files in 512 KiB, on three other machines at once | Phases of 5 to 10 s at 1,300 to 2,200 MiB/s, and of 2 to 5 s at 300 to 1,100 |

**It is no token bucket, on bytes or on operations:** overwrites of a small set never slow down. A flush takes 60 to 90 µs, too little to reach a
medium, and only traffic to many different blocks has slow phases. The likely cause is that the host throttles the dirty pages of the disk's backing
file, which a guest cannot verify. In the product's closed loop the slow phases lasted over 15 s, at about 480 MiB/s or 50,000 transfers/s, and the fast ones
reached 130,000/s. So 50,000/s is at the limit of a slow phase, and **the sustained peak is the machine's** until a transfer writes about 4.5 KB, which is below the floor.

## The log's tail

`DiskLatency` gives each of nine logs 10,000 records/s, and measures from a record's arrival until it and all earlier ones are durable. Cells are the
p99 in ms of a run of 2 s: two on an idle machine of 32 cores, and one on each of three machines of 8 cores.

| Variant | 32 cores | 8 cores | Decision |
|---|---|---|---|
| 28 MB/s per log | 1.5, 1.4 | 1.6, 1.3, 1.6 | |
| **14 MB/s per log, which all rows below have** | **1.3, 1.3** | **1.5, 1.2, 1.6** | |
| Two writes in flight | 1.6, 1.7 | 2.1, 1.5, 2.1 | Not built |
| Four | 2.0, 2.1 | 2.2, 1.9, 2.7 | Not built |
| Two, at least 500 µs apart | 1.4, 1.3 | 1.2, 1.2, 1.4 | Not built: at most 0.3 ms, for new rules in recovery |
| One, at least 500 µs apart | 1.3, 1.2 | 1.2, 1.7, 1.5 | Not built. The product's are 630 µs apart anyway |
| No inode write: the flush comes from `fdatasync` of a clean file | 1.7, 1.1 | 1.1, 1.1, 1.3 | Not built: no file system promises that it is durable |
| Beside 28 MiB/s of tables per node, in writes of 32 KiB | 2.4, 1.4 | 2.1, 1.6, 2.0 | |
| In 128 KiB | 1.8, 1.3 | 1.6, 1.5, 1.7 | The size stays |
| In 1 MiB | 2.1, 1.7 | 2.6, 2.2, 2.7 | Parity files were one write of 0.8 MB, and are now in pieces too |
| In 128 KiB, each just after a sync of the node's log | 2.1, 1.3 | 1.9, 1.6, 1.6 | Not built |
| In 128 KiB, to new files through the page cache, as the product does | 2.1, 1.5 | 2.6, 1.7, 1.8 | |
| Beside half as many table bytes | 1.4, 1.4 | 1.3, 1.4, 1.5 | Compression |
| **Each node unlinks 16 MiB/s in files of 32 MiB** | **4.3, 5.8** | **6.6, 7.4, 8.4** | Fixed |
| In files of 4 MiB | 1.7, 1.7 | 2.2, 2.2, 2.6 | |

The device serves one request at a time, so more writes in flight only lengthen its queue. A disk with real parallelism and a long
latency, such as a network volume, could gain from them; none was available.

A trace of 4 s with `perf record` on the block, workqueue and `io_submit` tracepoints divides the product's sync, in µs:

| Stage | 9 nodes on 32 cores: p50, p99 | 3 nodes on 8 busy cores: p50, p99 in three runs |
|---|---|---|
| `io_submit` | 21, 64 | 32 to 52, 90 to 160 |
| The data write at the device | 177, 601 | 70 to 92, 270 to 610 |
| Waiting for the kernel worker that completes it | 91, 337 | 22 to 24, **720 to 2,480** |
| That worker, with the inode's write and the flush | 374, 1,233 | 128 to 159, **610 to 2,230** |

On 32 cores the tail is the shared device's queue. On a busy small machine it is the worker's wait for the core of the disk's interrupt.

The scheduler lets a waking thread preempt one with a longer time slice. A wrapper therefore gave 3 nodes and their generator 3.8 ms instead of 2.8, with
`sched_setattr`. At 13,000 transfers/s on 8 cores, 18 alternating runs each, the median of the syncs' p99 fell from 2.4 to 1.6 ms. That of the transfers' p99 went
from 25.6 (12.6 to 135) to 23.9 (11.2 to 226), which is no gain, so it was not built. The loops then also wait longer for the node's other threads; a long slice
for those alone was not tried.

## Gradual removal (f5cef92)

With `discard` and no journal, the last close of a file sends its discards at once, and the device serves nothing else meanwhile. A merge's cursor
ends the tables of all runs at nearly the same key, so they came in bursts. The stall was known ([store-stalls.md](store-stalls.md)), and returned when
[table-recycling.md](table-recycling.md) removed the code that had also limited it. No test asserts a speed.

| Option | Result |
|---|---|
| Tables of 4 MiB | Rejected by reasoning: a merge step lists all tables, so 8 times as many steps would each cost 8 times as much |
| Pebble's `TargetByteDeletionRate` | Spaces the files, but each still stalls the disk |
| Truncate in steps before the unlink | Destroys a backup's hard link or open descriptor |
| **Unlink, and then truncate in steps of 1 MiB if no reference is left** | An unlinked file gains no link, and the kernel grants a write lease only if no other descriptor or mapping exists |

| | Whole tables | Gradual |
|---|---|---|
| p99 of a discard at the device in ms, on three machines of 8 cores | 4.5, 4.0, 5.2 | 1.3, 0.7, 1.1 |
| The same with 9 nodes on 32 cores, one run | 5.9 | 2.5 |
| There, the bucket of the syncs' p99, ms | 3.2 | 2.4 |
| There, the transfers' p99, ms | 14.7 | 37.7 |
| Transfers' p99 with 3 nodes at 16,700/s on 8 cores: median and range of nine runs, ms | 52, 26 to 177 | 46, 25 to 247 |

**A gain in the transfers' p99 is not shown.** The machines of 8 cores were saturated, and the p99 of the run with 37.7 rose in its
last seconds, with the syncs' p99.9 at 10 ms, as in a slow phase of the disk.

## Compression (dcad36d)

Earlier work left it off because the ledger's values are random. But 40% of a row is its key, with a common run ID, a timestamp and Pebble's constant trailer.
Snappy takes 130 ns per row. MinLZ saves 2% more, but needs Pebble's columnar blocks. Each block names its compression, so the format's version stays.

| | None | Snappy |
|---|---|---|
| 3 nodes at 16,700/s on 8 cores, nine alternating runs each: bytes per transfer at the disk | 9,450 to 10,170 | 8,180 to 9,020 |
| Flushed bytes per transfer | 2,700 to 2,860 | 2,200 to 2,350 |
| Median µs of CPU per transfer | 294 | 301 |
| Median and range of the p99, ms | 46, 25 to 247 | 81, 30 to 5,001 |
| At 13,000/s, 18 alternating runs each: median and range of the p99, ms | 25.6, 13 to 148 | 25.6, 13 to 135 |
| There, the median µs | 348 | 346 |
| 9 nodes on 32 cores at 50,000/s, one run: p50, p99 and µs | 5.0, 37.7, 418 | 4.7, 11.5, 430 |
| Closed loop from second 35 to 65, one run: transfers/s | 76,000 | 95,700 |

So it saves 12% of the disk's writes and 19% of its space for 2 to 3% of the CPU, which **raised the p99 where the cores were saturated**. The run with 5,001 failed
31,551 transfers while the host stole 0.7 cores; no run without compression lost over 0.52. The closed loops had different shares of slow phases, so their
difference overstates the gain. It is on because real values compress better than these, and space and the page cache limit a node of 100 GB.
`--disable-compression` is for a node that is short of cores.

The merges' rates derive from the tables' sizes, but their pacer counted uncompressed rows. Left so, merges of compressible data would have run several times too slowly.

## Not built

| Option | Reason |
|---|---|
| Compress the log's batches | MinLZ saves 23% of their payload, or 1 KB per transfer, at 2 ns per byte or 9 µs per transfer on the loops and before each write. It needs a format in which a position is not an offset. This is the largest share that remains |
| No merges in a young store | A store with R runs holds only R flushes without a rewrite, which is 3 minutes at R = 32. Afterwards each byte is merged once, as now. It would only move that cost out of short runs |
| Smaller outcome rows | They are 5% of a flush after compression, and the change needs a migration |
| Pad a batch to 512 bytes | The disk's physical block has 4 KiB, so the next write could tear an acknowledged one |
