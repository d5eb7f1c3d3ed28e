# The tail of cold transfers and of a rebuild

**Problem.** Nobody had attributed the p99 of cold transfers, or that of a rebuild, which one run had raised from 8.8 to 38 ms. The guess for the latter was the disk.

## Cold transfers

Three nodes with 0.6 GB of history and 256 MiB each, `--cold`, 2,500 transfers/s for 15 s, on a quiet machine, without PGO. One run had a p50 of 3.5 ms and a p99 of 7.1, with an R of 2.6.

| Stage | Median, ms | At the p99, ms |
|---|--:|--:|
| Network | 2.0 | 2.1 |
| Table reads | 0.5 | 1.2 |
| Generator and client | 0.3 | 2.2 |
| Syncs | 0.6 | 0.6 |
| The leader's queue | 0.1 | 0.5 |

So the reads are a sixth of the p99, and hot accounts had 6.9 to 7.7 ms in earlier runs.

## Reads on the loops

A throwaway patch logged the stack of each table read on a loop, in 50 s of mixed load with a restart and a rebuild, and 160,010 preloads.

| Reader | Count | Had a preload read it? | Change |
|---|--:|---|---|
| Later pieces of a get at a timestamp | 3,911 | Yes | A paused request keeps its preload |
| A new leaseholder, for the balance of each pending add | 58 | **No** | It takes the base that the add's entry has. A base of 0 may be an absent key, and is still read |
| A replay, for the pending adds of a checkpoint | 46 | No | None. It happens once per start, and storing the bases changes a format |
| Requests after a flush, a merge or a wait | 66 | Yes | None. The page cache has those blocks |

The count understates the second row. In an execution trace of a leader among 60 machines at 50,000 transfers/s, it was the only table read of the loop, and took **233 ms**.
A temporary invariant compared each base with the store, and found no difference in 152 seeds and all scripted races. The gain was not measured on those machines.

Two such traces of 8 s show an indirect wait. The loop yields every 8 ms, and about 300 of those yields ran a new preload on the loop's own thread. That cost 78 and 452 ms in total, and up to 28 ms at once.
Workers that the kernel wakes, instead of a goroutine per preload, would avoid it. That was not built.

## A rebuild

An emptied node of three gets 3.5 to 4.3 GB beside 10,000 transfers/s. Three alternating pairs on a quiet machine, without PGO. The p99 covers 11 s from the node's start, and 6 s on tmpfs, which had less data.

| Variant | MB/s | p99 before, ms | p99 during, ms | The same on tmpfs |
|---|---|---|---|---|
| No limit | 451, 491, 468 | 5.8, 7.2, 8.4 | 14.8, 13.8, 13.2 | 12.8, 14.1, 13.2 |
| A limit that starts at 64 MiB/s, doubles each second, and halves on slow syncs | 305, 337, 386 | 7.4, 8.0, 6.8 | 13.6, 13.2, 12.5 | 16.0, 14.6, 14.0 |

**The guess was wrong for this machine.** The tail is the same without a disk, and the syncs are under 3.2 ms of the slowest 1%. The rest is spread over the loops' queues and work, the network and the client.
In a profile, a source's loop copies and writes each chunk of 1 MiB itself, and a receiver's loop copies it at least twice. Smaller chunks, or a connection outside the loops, are the next step. Neither was tried.

The slow start of that limit (9b1c27ac) cost 2 to 4.5 s and gained little, so it is gone. A copy is now unlimited until the syncs of its node are slow. The limit stays for disks with less throughput
than a copy. **Its gain on such a disk is not measured,** and neither is the speed of the final version. In the unit test's model of a disk of 300 MiB/s, a copy keeps over half of that rate, and at most 15% of the intervals are congested.

## Eight reads for a statement

Nothing changed. [The earlier reason](../replication/copies-as-blocks.md#what-was-not-built) holds: a scan reads a block of each run, and only fewer runs or a filter of key prefixes avoid that. The first exceeds the target for writes, and the second needs a new table format.
