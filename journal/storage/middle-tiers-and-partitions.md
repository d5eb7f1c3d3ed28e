# Middle tiers and partitions

**Problem.** With [two tiers](rolling-merges.md), the lower one is rewritten whole after every 28 to 32 of its runs. At 1 TB that is 8 bytes per flushed byte, and
a statement seeks in 20 to 28 runs. Every table also mixes all groups, so the removal of a replica rewrites its neighbors. [cold-point-reads.md](cold-point-reads.md) had shown that
partitions by key help only if their young runs can be merged without the oldest one.

## Options

| Option | Result |
|---|---|
| Keep two tiers, and only cut the lower one at the spans | A merge still rewrites the oldest run, because Pebble's excise takes all runs of a keyspace. No gain in reads or writes. Not built |
| An own manifest, with a list of runs per partition | The cleanest model, but it replaces Pebble's iterators, range deletions, virtual tables and crash recovery. Not built |
| Partition every run by span | A pass over the upper tier writes 1 GB, or 1 MB for each of 1,000 spans: 16,000 more tables, and each ingestion takes time in proportion to all tables. Not built |
| New tiers below the present lower one | The first plan. An existing store would be rewritten once per new tier, and so would a growing one. Not built |
| **New tiers between the two, and partitions only in the lower one** | Built. The lower tier keeps its keyspace, so nothing is converted, and it has most of the bytes |

With N runs per tier, a middle tier costs one write of each row and about N/2 runs, and divides the rewrites of the lower tier by N. N is 5, and a tier is added
when the lower one would rewrite more than 2 bytes per byte. By this model, 4 gives the same runs at 100 GB for one more write. Below 16 GiB nothing changes,
because such a store fits the page cache, and an N of 5 would raise its merges sevenfold.

## Result

Scaled, one run each, on a shared machine: `BenchmarkLargeStoreWrites`, and `BenchmarkLargeStoreReads` with the depths that the former reports.

| Figure | Two tiers, 100 GB | Middle tiers | Two tiers, 1 TB | Middle tiers |
|---|--:|--:|--:|--:|
| Write amplification | 5.1 | 4.8 | About 12, estimated from 16.3 with garbage in rows | 7.0 |
| Of that, middle tiers; lower tier | 0; 2.0 | 1.4; 0.6 | 0; 8.0 | 2.3; 0.8 |
| Mean runs below the upper tier | 10, assumed | 7.6 | 14, assumed | 11.1 |
| Reads for a statement | 11 | 9.5 | 16 | 15.6 |
| For a dormant balance | 1.3 | 1.1 | 2.2 | 2.5 |

**The target of 8 reads per statement is missed,** and at 1 TB the reads hardly fell with the runs. The likely cause is that the indexes alone are more than half of the
block cache there, so many seeks read an index page too. Those reads now run in parallel ([preloads](preloads-of-a-large-store.md)).

## What the design had to solve

| Problem | Solution |
|---|---|
| For equal keys the later write must win, so rows cannot pass a tier that has their keys | The step itself lowers its target to the first tier with tables there |
| A cleared span needs a range deletion in each tier, and a running merge can move its rows into a tier that was empty | Each tier has its own ingestion lock. A flush that clears spans takes all of them, and only then selects the tiers |
| Two merges at once could excise each other's output | A round has only merges with different locks and disjoint keys. Rounds end together, so there is no reservation state |
| Ascending keys and imports would be copied through every tier without meeting another run | They go straight to the lower tier where they outweigh it |
| A split must not move data | Boundaries only direct merges. They come from the spans that each round of collection publishes, and are not stored |

Optimistic merges, which discard their output if a flush has changed their source, were rejected: while replicas move, every flush clears spans.

## Partly excised files

After a real import of 3.8 GB per node, the files took 28% more than their live parts. The import wrote sorted batches that were larger than the write buffer, so the depth had
narrow peaks, and the cursor merged only those. A first change let it continue for as long as the depth was a quarter of the highest, or half for a merge in place.
A throwaway benchmark of 400 such flushes, one run each:

| Policy | Write amplification | Mean runs | Files per flushed byte |
|---|--:|--:|--:|
| Two tiers | 2.56 | 8.1 | 1.18 |
| Middle tiers | 2.93 | 6.3 | 1.20 |
| And a cursor that continues | 2.95 | 6.5 | 1.05 |

The first version of that benchmark had flushes that met exactly, and showed 1.02 for all three.

## The rebuild that started again

In a real run with 6 GB per node and a write buffer of 7 MiB, an emptied node had not caught up after 17 minutes. It had received 7.6 GB, and installed 31 states for 6 groups.

1. During a copy, each flush has a few dense spans of imported rows, and sparse live rows everywhere. The cursor of the upper tier jumped between the deepest keys, and each jump split all 30 to 48 tables there: 10,479 pieces of 980 files.
2. Each ingestion takes time in proportion to those pieces, so the merges fell to 5 MB/s, and the store had a backlog.
3. The leaders suspended the replicas, which evidently fell behind the log and got new states. Each new state restarts the rows at the first key.

The rule for continuing had not helped: just after an excise, each table resumes at its own next key, so the depth at the cursor is about 1. A move now skips no keys at all, and rows pause 8 runs before a backlog.
The two changes were measured only together, on the same cluster: the upper tier stayed below 170 MB instead of 870, there was no backlog in any sample, each group installed one state, and the rebuild took 9 minutes.

The scaled write amplification at 1 TB then rose from 7.3 to 11.0, all by garbage merges. A merge inherited the garbage of whole input blocks, however few rows it read, and the many small steps looked like dense garbage.
Scaling it to the rows that were read gave 7.0.

## The cost on small data

`BenchmarkLedgerNode/default`, three runs of each build at the same time: 42.1, 44.6 and 44.9 CPU µs per transfer before, and 42.0, 43.1 and 45.1 after, with equal write amplification. The later build also reuses some buffers.

## What remains

- Each ingestion still lists all tables: about 1.5 µs per table in the profile of the scaled store, or 60 ms at 1 TB (extrapolated).
- Moves still copy rows, and a new state still restarts a copy. The files of a partition are what a move would ship, and the rows of the other tiers, about a sixth of the data, would follow as now.
