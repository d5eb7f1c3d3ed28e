# Measuring a store of 100 GB and 1 TB

**Problem.** The benchmark kept a million accounts in memory. A real node has 100 GB and more, and most of its balances are cold. No such disk was available.

## Method

| Option | Result |
|---|---|
| Divide buffers, tables and data by one factor | Keeps the merges, but a filter shrinks to one page, which hides its cost. Used for writes (`BenchmarkLargeStoreWrites`, 1/256 and 1/2,048, merges in virtual time) |
| Keep a part of the keys, with all runs and with tables of up to full size, and divide the memory | Keeps the counts of reads. Used for reads (`BenchmarkLargeStoreReads`, 1/64 and 1/512) |
| Direct I/O in the node for `--cold` | Not built: it would measure other code than production runs. `bench` instead evicts the tables every 100 ms |
| A map of the touched accounts in the checker | Not built: a long uniform run touches most accounts, at more than the 25 bytes of the arrays |

The generator's Zipf table (8 bytes per account) now has buckets beyond rank 2^20, its statements (80 bytes) are sparse, its sorted keys (8) are freed, and its garbage is capped at 512 MiB.

## Baseline

One run each, on a shared machine, so counts are more reliable than times. Each kind of read runs alone, without the version cache.

| Figure | Kind | 100 GB, 16 GiB | 1 TB, 32 GiB |
|---|---|--:|--:|
| Reads for a dormant balance | Scaled | 2.5 (312 KB) | 3.2 (418 KB) |
| For a busy balance | Scaled | 11.4 | 16.2 |
| For an absent key | Scaled | 0 of 2,000 | 0.07 |
| For a statement of 20 rows | Scaled | 15.2 | 16.6 |
| Seconds from a restart to the key filter | Extrapolated | 47 | 407 |
| Write amplification in the last third of the growth | Scaled | 5.9 | 16.3 |
| Of that, garbage merges; lower tier | Scaled | 1.6; 2.0 | 4.3; 8.0 |

Real: `bench --local --nodes 3 --ranges 300 --accounts 100000000` on three busy cores created the accounts in 468 s and checked them in 92 s, without a violation. The generator peaked at 3.3 GB.

## The lost estimate of a removed replica

A table with range deletions records the bytes that they hide, and the estimate scaled those by the table's remaining size. After an excise, Pebble gives a table without rows about one byte.
In a test, the estimate was 2.6 KB after one merge, for 3 MB of garbage. The store now measures the keys of what remains of each deletion.
