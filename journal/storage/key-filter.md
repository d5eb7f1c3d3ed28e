# The key filter at 100 GB and after a restart

## Problem

A transfer checks six absent keys. Without the key filter each check seeks in every sorted run, which costs most of the
throughput. At e58cde6 the filter failed in four ways:

- Its limit was half of a fixed 128 MiB cache, so it degraded from 3 GB per node on and was dropped at 16 GB. This is the likely
  reason why 9 machines with default flags fell to 20,000 transfers/s. The earlier long runs all set `--cache-bytes`.
- It grew by stages of four times the size, and a flush allocated each one. The stage at 84 million keys has 680 MB.
- A lookup read one word of every stage. Those prefetches were 8% of the store benchmark's CPU at 2 GB.
- A restart scanned all rows at half a core: about 14 minutes at 100 GB.

## Options for a restart

Only the last was built.

| Option | Why not |
|---|---|
| Use the tables' own filters meanwhile | About 30 probes per key instead of one, and 1.25 GB of filters in the block cache |
| Save the filter at a clean stop | Does nothing for a crash |
| Save it periodically, and scan the tables that are newer | Merges rewrite old rows into new tables, so the scan stays large |
| A file of hashes beside each table | Every merge writes it again, and it needs its own checksums and crash rules |
| **A log of 40-bit hashes, in rows that each flush ingests** | |

The log is atomic with the rows, has checksums and parity like any table, and is about 5% of a ledger's store. It must list every
prefix of a flush, not only those that the filter lacked: a false positive of one filter is none of the next, larger one.
Overwritten and collected keys make it grow, so a scan replaces it once it has twice as many hashes as the store has rows.

The log also removed the stages. A full filter is replaced by a larger single array, built from the log in the background while
the old one stays readable. A filter at its memory limit is kept and degrades.

## Result

```
go test ./internal/storage/mvcc -run '^$' -bench KeyFilterBuild -benchtime 20000000x
```

| Source, from the page cache, one run | Per key | Extrapolated to 13 GB | To 100 GB |
|---|---|---|---|
| Scan, at a whole core | 418 ns | 54 s | 7 minutes |
| Key log, including the opening of the store | 35 ns | 5 s | 35 s |

In `LedgerNode/short_retention`, false positives fell from 1,000 to 1,700 per 10 s to 90 to 730, of 333,000 absent reads. The CPU gain
of the single array was not measured by itself. A node still takes leases while its filter is being built.

The default limits follow the memory: a quarter for the filter, 1/32 for the block cache. Their gain was not measured separately;
[large-data.md](large-data.md) has 6,900/s without a filter and 18,400/s with one.

## Why a node's memory kept rising

On 9 machines, a node grew from 1.2 to 2.6 GiB in 15 minutes, of which the filter was 0.5. Heap profiles of a build without cgo showed the rest: Pebble's
block cache is then on Go's heap, fills its 512 MiB over several GB of data, and the collector's goal of twice the live heap counted it twice. The filter
was sized for 1.5 hashes of the key log per word, although the log has a key once for each flush that wrote it.

| Change | Before | After |
|---|---|---|
| A filter is built for 2.75 distinct keys per word (b8c8c64): its sizes in MiB, up to 3.7 GB of data | 16, 49, 150 | 16, 24, 35, 52, 77 |
| The headroom of a large heap is 256 MiB or a quarter (eb293d7): the heap's goal at 3.7 GB, in MiB | 1,307, 1,270, 1,427 | 803, 919, 822 |
| Both: peak memory of a node, MiB | 1,941, 1,938, 2,235 | 1,460, 1,530, 1,496 |

Each value is `parakv bench --local --nodes 3 --rate 16700 --duration 345s --node-flag=--memory-bytes=17179869184` with `CGO_ENABLED=0`, on a machine of 8 cores
of its own, all at the same time. The heap's goal was level from 2.7 GB on. The filter still grows by 2 to 3 bytes per key.

The builds now read each key about three times instead of 1.6, or 1.5 µs more per transfer by the figure above. False positives stay below 0.5%, but
are near that more of the time. The heap rose at the build at 2.7 GB, probably because a build reads the key log through the block cache.

## Descriptors

Pebble's `MaxOpenFiles` bounds its cache of readers. It omits the tables that open iterators hold, and a second descriptor for each
sequential read, so nodes with a limit of 256 descriptors exited during compactions. A smaller share would only have moved the limit,
because the excess grows with the runs and the readers. Tables now share a pool that closes idle descriptors and opens them again.
With 256 descriptors and a full connection table, 2 of 3 nodes exited before (7e85c3d), and none after (7e2a6db).
