# Constant background work: rolling merges in two tiers

## Problem

At 50,000 transfers/s, one of 9 nodes stores 150,000 rows/s, or 14 MB/s. Pebble's leveled compactions started only after 85 s and
then came in bursts of up to 900 MiB. Collection added a marker per overwritten key, a seek per marker and a tombstone per version,
which compactions then rewrote. With 1-minute retentions, most runs failed transfers once both had started. The published runs
were too short to see any of it.

## The floor

A transfer stores 27 rows and 2.5 KB on its three replicas. A flush has about 65 MB, so 100 GB is 1,540 flushes. A store that reads
at most R runs and rewrites each row at most w times holds C(R + w, w) flushes. With R = 56, w = 2 suffices, so the floor is a write
amplification of 3, or **7.5 KB per transfer**. With R = 20, as in the leveled store, it is 4.

The kernel takes about 0.25 µs per row and pass, and a copy with a checksum 0.1 µs. Three passes are then **28 µs per transfer**:
0.16 cores on each of 9 nodes. A merge measured 0.7 to 0.9 µs per row, spread over Pebble's table writer, the heap, system calls
and parity with no dominant part. At 100 GB the store should thus take about 10 KB and 100 µs in the background: 0.55 cores on each
of 9 nodes, or 0.08 on each of 60.

## Designs

| Design | Write amplification for S bytes, flushes of F, and N runs | Built |
|---|---|---|
| A. Leveled, with markers | About 5 per level | Until 7e85c3d |
| B. One tier: a cursor merges N runs into the bottom one | 2 + S / (N × F) | bc20efb, as `LedgerNode/scaled_one_tier`; removed by 7e2a6db |
| **C. Two tiers: a cursor moves N runs into one run of B** | 3 + S / (N² × F) | bc20efb |
| Separated values | The cost is per row, and rows have 100 bytes | No |
| Manual compactions of slices | Flushes must split at each slice: 800 files per flush at 100 GB. No collection | No |

Pebble cannot merge only the top runs of a key range: an excise removes all levels. The tiers are therefore two keyspaces, and
one `IngestAndExcise` moves rows from one to the other. The lower tier has the old keyspace, so an old store needs no conversion.

```
go test ./internal/storage/mvcc -run '^$' -v -bench 'LedgerNode/^scaled$' -benchtime 2600000x
```

This variant divides the buffers by 16, so 6 GB has the shape of 96 GB. One run of each, at the same time, on tmpfs. Cells are the
write amplification, the process's cores, and the most runs at one key.

| Equivalent size | A | B, N = 64 | C |
|---|---|---|---|
| 8 to 17 GB | 5.9, 1.06, 19 | 3.5, 1.09, 104 | 3.1, 0.85, 45 |
| 17 to 42 GB | 6.6, 1.29, 25 | Fell behind: 319 runs, and stalls | 3.4, 1.10, 51 |
| 42 to 70 GB | 8.6, 1.67, 22 | | 3.9, 1.51, 59 |
| 70 to 90 GB | 9.8, 1.81, 21 | | 3.5, 1.71, 72 |

The scale multiplies the cost per step by 16, which penalizes B and C: each step renumbers a virtual table per run and lists all
tables. That cost saturated B, and C in the last row; at twice the rate C stalled too. No store above 6 GB was run at full scale.

## Gains at full scale

`LedgerNode` at one node's share of 50,000 transfers/s. The cores include about 0.25 for the benchmark's own loops. The machine
had other work, and each cell is one run.

| Variant | A | C |
|---|---|---|
| `short_retention`: cores in each 10 s from second 80 to 180 | 0.64 to 1.14, later up to 1.50 | 0.43 to 0.54 |
| `hot_keys`, two keys with 11 million live versions each: µs per transfer, most cores, slowest pass | 287, 3.5, 67 ms | 150, 1.0, 8 ms |
| `scans` at 2.6 GB: µs per transfer on the loops | 167 | 141 |
| `no_version_cache` at 2.7 GB: the same | 104 | 88 |

Reads cost no more at that size. At 100 GB they consult about 30 runs instead of 12, which was not measured.

In a cluster with the same load per node, on 8 shared cores, C (bc20efb) and A (7e85c3d) ran alternately. Every ledger check passed.

```
parakv bench --local --nodes 3 --rate 16700 --duration 170s --history-retention 1m --outcome-retention 1m
```

| Pair | Failed, A / C | p99 in ms | p99 of the worst 10 s | Peak MiB | Other work |
|---|---|---|---|---|---|
| 1 | 6,127 / 0 | 801 / 36 | 5,014 / 54 | 2,407 / 1,500 | Compilers on the same cores, mostly during A |
| 2 | 0 / 0 | 68 / 35 | 119 / 46 | 2,202 / 1,512 | On the other cores |
| 3 | 183,581 / 18,774 | 5,001 / 1,996 | 5,014 / 5,014 | 2,297 / 1,753 | A load average of 57 to 89 on 32 cores |

In the third pair neither store had a backlog or a stall, and the nodes got fewer cores than in the others.

| Later change, by itself, in a build without cgo | µs per transfer | Allocated bytes |
|---|---|---|
| Merges read tables without the block cache (7ac39f2), `short_retention` | 88 to 82 | 9,539 to 6,956 |
| Parity validates blocks in one buffer (60aaf8f), `peak` | 64 to 58 | 5,559 to 919 |

Flushes and checkpoints start at random sizes (d58991e), and a busy node lets a round of collection wait for its next checkpoint.
Both keep the replicas of a group from flushing together. Neither was measured by itself.

## What the design had to solve

| Problem | Solution |
|---|---|
| An excise removes rows from Pebble's snapshots, and an iterator that is opened before its sequence number is published sees neither the old tables nor the new one | Readers clone an iterator that the store opens after each ingestion |
| A flush between a merge's read and its excise would be lost | The merge holds the ingestion lock, and ends at the next key once a flush waits |
| An excise cannot end within a key, and a key can have 20 million versions | The old versions are written without the lock, and the newest again with it. A flush that touches the old ones discards the attempt |
| A dropped deletion would expose an older version in the other tier | The merge looks for one first |
| An import may rely on a deletion that a running merge drops | The merge checks its plan again under a mutex that each import passes |
| Without markers, nothing says where the garbage is | Each table stores a count and a time range of the garbage that it causes |
| A blind cursor would rewrite 100 GB for writes to 1% of the keys | It skips keys below 3/4 of the highest depth |
| Tiny flushes would rewrite the lower tier every N² of them | The upper tier is merged in place until it is 1/256 of the lower |
| A snapshot's export pins all tables, so merges free nothing meanwhile | On a full disk they pause |
| The simulation must be deterministic | Its merges run within `Flush`, by the same code |

The rate is 2 × debt / N per run, where the debt is each range's bytes times its depth over N. It needs no stored state, and starts
at the fourth flush.

## Wrong guesses

- Selecting by Pebble's sublevel does not work: a new table spans the cursor, so the keys just merged look the highest. Selection
  uses the count of overlapping tables. The sublevel only detects chains, which outcomes in time order cause.
- Speeding up by the sublevel raised the merges from 3.1 to 4.2 bytes per flushed byte when half of the writes were in a small range.
- Collecting sparse garbage in both tiers during a load cut the upper tier into slivers: 159 tables instead of 24. It is now left
  to the cursor while that is busy.
- A merge was expected to cost 0.4 µs per row, and costs twice that. One thread merges about 140 MB/s of small rows, which should bound
  a node's sustained writes at 100 GB to about 40 MB/s.
