# Which reads still ran on the event loop

**Problem.** Preloads started when the mean lookup waited 50 µs. A large store whose busy keys are in memory stays below that mean, and each cold key then stops the loop.

A store above half of `--memory-bytes` now always preloads. `preadv2` with `RWF_NOWAIT` would be exact, but a request cannot be suspended in its evaluation, so it would have to be planned all the same.

To find the rest, a throwaway patch logged the stack of each table read outside a preload. The run was real: three nodes of 705 MiB with 256 MiB of memory, `--cold`, 1,000 transfers/s for 40 s, on four saturated cores.

| Reads on the loop | Count | Cause | Change |
|---|--:|---|---|
| Conditions of transfers | 1 | Followers get the bases of adds from the log, so only the leaseholder reads | |
| Statements | 1,116 of about 1,400 | The preload left its blocks in Pebble's CLOCK-Pro cache, which evidently drops a block that was used once almost at once under churn. The loop read them again from the page cache, with a median of 64 µs | The preload records the moves of its cursor, and the loop replays them |
| Large reads of the final check | 915 | Any merge invalidated a preload's rows | Only a flush does |

**A wrong guess.** A recorded scan was first valid across merges too. A random test found that a reverse scan then takes an old version from the record, continues in the tables, and misses the deletion
that a merge has dropped meanwhile. A record is now valid for one set of tables. A point read has no such continuation.

The prefetch of all runs of a scan, which [was removed](cold-point-reads.md) because it hid the disk from the mean, is back for the stores that ignore the mean.
The validation of single keys that are in memory no longer needs a preload.

## Memory

Each open table kept its checksum list, twice if a scan had opened it too, and a sample of its index: up to 64 KiB per 32 MiB, without a limit. The lists now share a cache as large as the
block cache, and are read again after an eviction. The samples are thinned to fit a quarter of it. A few KiB per table remain, for its reader, its layout and the checksums of its filter pages.
