# Cold point reads in the present structure

**Problem.** The [baseline](../performance/large-store-benchmarks.md) reads 11 to 16 blocks for a busy balance, and 300 KB or more for a dormant one. Pebble's iterator loads each run's whole filter, and reads every run that has the key.

## Options for the filters

Partitioned filters would need a new block format, and would help only after all tables were rewritten. The existing filter keeps all bits of a key in one line of 64 bytes, so it can be read in pages as it is.
Only checksums were missing, and the store computes those when it opens a table. The lookup then has to bypass Pebble's iterator, which it still uses below a range deletion.
Dropping the key filter at 1 TB was the first plan. It is unnecessary: all runs but the oldest are small, so their filter pages stay in memory.

## Each change by itself

Scaled, one run each, on a shared machine. Each row adds one change to the row above. Cells are reads per operation, for 100 GB / 1 TB.

| Change | Dormant balance | Its KB | Busy balance | 8 other balances | Statement |
|---|--:|--:|--:|--:|--:|
| Baseline | 2.5 / 3.2 | 312 / 418 | 11.4 / 16.2 | 30.6 / 47.6 | 15.2 / 16.6 |
| Filters in pages, with 1/8 of the memory | 1.2 / 2.4 | 16 / 61 | 9.6 / 14.8 | 19.0 / 39.1 | 15.2 / 16.5 |
| Timestamp bounds | 1.2 / 2.4 | 16 / 60 | 0.51 / 0.25 | 8.8 / 9.1 | 15.2 / 16.7 |
| Indexes in pages | 1.4 / 2.4 | 17 / 20 | 0.52 / 0.25 | 9.9 / 9.2 | 13.8 / 16.6 |
| Block cache of 1/16 instead of 1/32 | 1.3 / 2.2 | 16 / 19 | 0.36 / 0.06 | 8.4 / 8.1 | 11.8 / 16.4 |

The last row was run with both kinds of prefetch below; without them, 100 GB had 8.7 and 10.8 in the last two columns.
A busy balance needs less than one read because the recent runs fit the block cache while nothing else is read. Expect one read under mixed traffic.
Paged indexes cost more reads at 100 GB, where whole ones had stayed in the cache, and save two thirds of the bytes at 1 TB.

- **Parallel reads.** With `readahead` for all keys of a request, 8 balances took 0.65 ms instead of 1.59 in concurrent runs. Serial runs at other times took 0.7 to 0.9 ms, so that gain is uncertain.
- **The same for the runs of a scan** gave 0.89 ms instead of 1.16. It also hides the disk's latency from the monitor that keeps scans off the event loop, so the commit "Prefetch no blocks for scans" removed it.
- **Restart** (extrapolated). The tables' filters load without handling single keys. Absent keys need few reads after 3 to 6 s at 100 GB (12 s on saturated cores), and 80 to 136 s at 1 TB. A node takes leases once they are loaded. The key filter still needs 30 to 100 s, and 280 to 410 s.
- **Garbage in bytes** (scaled). Old balances are 25% of the rows, exactly the threshold for dense garbage. At 100 GB, write amplification fell from 5.9 to 5.1, and its garbage share from 1.6 to 0.6. It was not measured again at 1 TB.
  A small value can overwrite a large one, so a garbage row counts as at least 0.6 of a mean row. Those figures are for 0.5, which left a wholly overwritten store just below the threshold.

## The cost on small data

`BenchmarkLedgerNode` with 350 to 460 MB, three runs of each build at the same time on two cores each. Cells are CPU µs per transfer, and of that on the loops.

| Variant | Before | After |
|---|---|---|
| `default` | 43.5, 45.1, 46.2; 14.3, 14.8, 14.8 | 42.1, 46.5, 47.9; 13.9, 15.5, 16.5 |
| `no_version_cache` | 50.4, 50.9, 53.0; 25.6, 26.3, 26.7 | 47.5, 48.7, 50.4; 21.8, 22.1, 22.9 |

The first difference is within the noise. A lookup that reaches the tables is faster. The filter pages add 100 allocated bytes per transfer.

## What this says about partitioning the lower tier

Point reads no longer need it. These do:

- **Writes at 1 TB.** Merges of the lower tier write 8.0 bytes per flushed byte, so even without garbage merges the total is about 12. An excise replaces all runs of a key range, so each merge rewrites the oldest run.
  Partitions help only if they can merge their young runs without it.
- **Statements** read one block of most runs, whatever the caches. Eight reads need that same merge of young runs.
- **A restart at 1 TB** reads all filters and indexes. Stored page checksums would let it read none in advance, and the key filter must be persisted.
- **Moves** still copy rows, and each ingestion takes time in proportion to all tables. The lists of tables per interval add to that.
