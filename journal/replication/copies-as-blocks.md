# Copying a replica as blocks

**Problem.** A copy sent each row through the source's merging iterator, and the receiver's write buffer, flush and merges. A real rebuild ran at 128 MB/s on a quiet machine, and at 12 MB/s with the
[shape of 110 GB](../storage/middle-tiers-and-partitions.md#the-rebuild-that-started-again) on saturated cores. Any interruption started it again at the first key, and it used one peer.

## What to send

| Option | Verdict |
|---|---|
| Whole files | A file has other groups' rows below 16 GiB, and after every split. It can be partly excised, and its digest is bound to its name. The receiver must read every key anyway, for the key filter. Not built |
| Tables that the source merges for the purpose | One run, and simple, but it costs the source a core per 130 MB/s, and that is the node with the payments. Not built |
| **The data blocks of each run of the lower tier, and merged rows for the rest** | Built. The source decodes only indexes. The receiver decodes the keys, and builds its own index, filter and properties around the unchanged blocks |

The receiver encodes a block again only if it has a row of another span, or one that it must not get. One path therefore serves edges, excised files and collected versions.
In a real rebuild of 3.2 GB, 207,147 blocks stayed as they were, which is about 90% of the bytes. The upper and middle tiers have another first byte in each key, and many small runs, so they go as rows.

A table ends with its span. Tables across the spans of one group would overlap those of all other groups, and six groups of 17 runs are a backlog. Sections below half a MiB use the write buffer, as before:
with 20,000 small ranges, that is everything.

## Installing tables beside the flushes

Holding the mutex of the flushes would have been simple, but a paced flush holds it for seconds. Each thing that it protects needed its own rule:

| What could go wrong | Rule |
|---|---|
| An installed key reads as absent | Its hash enters the filter while the table is written, and the key log in the first ingestion. A filter that was replaced meanwhile gets it again |
| The version cache keeps an older row | The installation removes the cached rows of its keys, after it has waited for a flush's latest decision. Emptying the whole cache would cost the other groups their hot keys |
| A buffered row ends a lookup early, after a restart too | A second row for the newest timestamp. It is written 10 s ahead, because a table for it in every installation would deepen the metadata |
| A buffered removal of the span later hides the tables | The installation flushes first |
| A live row is flushed before the version that it overwrites arrives, so no table reports that garbage | While a replica has gaps, flushes count every put as an overwrite |

Runs are ingested oldest first, because a repair may have rewritten a key. A crash between them leaves facts, like any incomplete stream.

## Resuming

[catch-up.md](catch-up.md) had concluded that one stream must cover all gaps. That holds for each key, and keys are independent. So a stream now covers an interval of keys with all gaps, and its key lists.
Short streams also release the source's tables, which a copy used to pin for its whole duration.

| Where the progress is stored | Verdict |
|---|---|
| In the ingestion of its tables | Exact, but it can be durable before rows that the replica applied earlier. A deletion that is lost in a crash, collected by the source and then skipped by a state would never arrive |
| In the checkpoint | Megabytes per stream, on the loop |
| **In a row of the write buffer** | Built. It follows everything that it relies on, and a crash repeats a few seconds |

After a further state, a finished interval needs the rows from the receiver's own complete timestamp at its request. The source's timestamp was the first idea, and is wrong: the source may be ahead, and have collected a deletion that the receiver then skips.

A source that has ever collected a deletion used to list all its keys for a new replica, which is a second pass on both sides. The receiver now asks for lists only if it finds an old version of its own.

## What failed

| Symptom | Cause |
|---|---|
| A script waited 30 s for rows | The second source had left the group, and its node no longer responded for it. A single source had the same flaw, but less often |
| Staged tables failed their checksums in the simulation | A `vfs.File` may modify what it is given, and the test build does |
| A real catch-up ran at 10 MB/s, with a third of the CPU in listing 5,700 tables | Streams were sized by all rows of their spans, and grew only if they were quick, installation included. That wait is the same for any size, so they stayed small |
| The first benchmark reported a rebuild of 3 GB in 1.3 s | It waited for the health check, which passes while rows are missing |

## Measurements

All are real and single runs, of `BenchmarkRebuild` unless noted. The earlier figures are from other runs and sizes, and not from alternating ones.

| Setting | Rows | Blocks |
|---|--:|--:|
| A quiet machine: 16 GB without load before; 3.7 GB beside 10,000 transfers/s after | 128 MB/s | 423 MB/s, with the join |
| A write buffer of 7 MiB, cold tables, 300 transfers/s: 6 GB on four saturated cores before; 5.2 GB on five after | 12 MB/s | 55 MB/s |

In a profile at 135 MB/s, a source took 0.28 cores and the receiver 1.3: decoding 16%, the key filter with its rebuilds 13%, writes 8% and parity 11%. The second run wrote tables of 1.2 MB, and
decoded one chunk at a time, so it waited for each table's sync. A node now decodes at least two, which was not timed.

**The rebuild at 423 MB/s raised the p99 from 8.8 to 38 ms.** The profile suggested two causes, and both were removed afterwards: three new buffers of a MiB per chunk, two of them on a loop,
and imports on all of Go's processors. Their gain was not measured. A third candidate is the disk, which all three nodes shared. No signal of a slow sync reaches the size of a chunk.

On real processes, with the feed and expiry, each node was emptied in turn, and its copy was interrupted by two kills of itself and one of a source. The ledger was right, and `parakv verify` found no difference.

### Growth

From 9 to 18 nodes at 25,000 transfers/s on 32 cores, the p99 was 37 ms against 9.9. Its 20,000 ranges have about 30 KB each, so this copy still uses the write buffer. A second run, by phase:

| Phase | Copied, MB/s | p50, ms | p99 of single seconds, ms | Busy cores |
|---|--:|--:|--:|--:|
| 9 nodes | 0 | 4 to 5 | 7 to 13 | 22 |
| The first handovers | 22 | 13 | 46, 81 | 25 |
| Copies | 26 to 139 | 9 to 13 | 25 to 46 | 24 |
| 18 nodes, after the last move | 0 | 9 to 13 | 19 to 24 | 24 |

The guess was that copies cause the rise. But 18 nodes on these cores double the p99 without any copy, so one machine cannot show a factor of 2, and the copies add about as much again.
A run at 50,000/s was ended after 110 s, without a report.

## What was not built

**A restore from tables.** Its rows take 6.5 disk writes per byte through the log, which [limits](../backup/bulk-path.md) nine nodes on one disk to 215 MB/s, so 400 needs rows that bypass the log.

| Option | Why not |
|---|---|
| The command installs tables on all three replicas | A killed command leaves rows on some of them. Its successor reads only the leaseholder, and an abandoned restore opens a cluster whose replicas differ |
| It stages them, and an entry installs them, or opens a row gap where they are missing | Safe, and the way to go. It needs durable staged tables, an apply that waits for the disk, and a gain of keys, since the rows are older than the complete timestamp |

The comparison at the end, which reads at about 450 MB/s, would also have to become a digest on the nodes.

**Eight reads for a statement.** A scan must read one block of each run to learn whether it has the account's latest rows, because an index bounds only whole blocks. So only fewer runs help:
at 1 TB, fewer than half of the present 19, which the limit of 9 for the write amplification does not allow by the [model](../storage/middle-tiers-and-partitions.md).
