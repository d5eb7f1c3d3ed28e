# The shared log

## Problem

Every commit waits for a log sync on two nodes. A range sees about 20 writes/s, so a log per Raft group would never
batch; each node has one log for all its groups. The log has to be fast, and after a power loss it has to tell a torn
tail, which is harmless, from lost data, which disqualifies the node as a voter.

An earlier microbenchmark put `fdatasync` p50 for 1 / 9 / 60 writers on one disk at 0.13 / 0.49 / 2.1 ms when
overwriting a pre-written file and 0.27 / 0.99 / 2.9 ms when growing one. Overwriting is the target. Its price is that
the bytes after the log's end are not zeros or end-of-file but old, validly checksummed batches.

## Format: options

These were decided by reasoning; only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Records packed back to back, as in etcd's and LevelDB's logs | Each sync rewrites the block that holds the previous sync's tail. A drive that tears that block destroys acknowledged data. |
| A header and checksum in every 4 KiB block; batches may span segments | Needs record fragments, two syncs at a segment switch, and an erase of every block of a torn batch. |
| **One header and checksum per batch; a batch starts on a block and stays in one segment** | Chosen. One write and one `fdatasync` in every case, and a torn batch has one header to erase. |

Padding costs no extra device writes, since the page cache writes whole pages anyway, but it uses log space: at least
4 KiB per sync, so 12 MB/s at 3,000 syncs/s. A `Position` includes the padding. If it did not, a budget of 256 MiB of
100-byte records could occupy 10 GiB.

## Segments: options

| Option | Why not, or why |
|---|---|
| Name a segment after its start position | The position is known only at the switch, which puts a rename and a directory sync on the commit path. A missing first or last file goes unnoticed. |
| **Fixed names, and a manifest that lists the segments in order of use, spares included** | Chosen. A switch opens a file and nothing else. Any missing file is detected. |
| Without a spare, `Sync` waits for one or pre-writes it | Waiting deadlocks a single-threaded simulation; pre-writing stalls commits for a whole segment. |
| **Without a spare, the active segment grows** | Chosen. Syncs are slower until the spare arrives. The same rule covers a record larger than a segment and a new log, so `Open` pre-writes nothing. |

## Recovery

- **Torn or corrupt.** A batch is written only after its predecessor is durable, so any valid header beyond an invalid
  batch proves corruption. `Open` checks every block of the rest of the segment and of the next one, and the first
  block of each later one. Reading all 16 possible spares would add 256 MiB per node to each restart.
- **Forged headers.** A stored value could imitate a header at a block boundary. Headers hold a random 64-bit log ID
  that clients never see. It changes bytes on disk but no `Position`, so simulations stay deterministic.
- **Resurfacing.** A whole-batch checksum first looked sufficient. It is not: Raft re-sends the same entries after a
  restart, so a second torn write can supply exactly the block that the first one lacked. `Open` erases the header.
- **Kill, then power loss.** After a kill, `Open` reads data that only the page cache holds, so it syncs each file
  first. It also evicts the file's pages, because Linux marks pages clean after a failed `fdatasync`. No test covers
  the eviction; the in-memory file system has no such state.
- **Limit.** Damage that includes the last batch looks like a torn write. `Open` then returns the true, lower end
  position instead of skipping ahead, so that peers who saw the higher one can expose the loss.

## Measurements

`go test -bench Sync -benchtime 6000x ./internal/raftlog` on a 32-core virtual machine with ext4, shared with other
work (load average 12 to 16). Each cell is the range of three alternating runs, in µs. The runs include pre-writing.

| Variant | Logs | p50 | p99 | CPU per sync |
|---|---|---|---|---|
| **Buffered write** | 1 | 105–150 | 260–382 | 69–92 |
| `O_DIRECT` | 1 | 133–153 | 366–409 | 74–89 |
| Evict pre-written pages | 1 | 137–148 | 373–424 | 83–87 |
| **Buffered write** | 9 | 461–505 | 1,567–1,678 | 114–119 |
| `O_DIRECT` | 9 | 431–484 | 1,529–1,787 | 88–111 |
| Evict pre-written pages | 9 | 410–506 | 1,539–1,643 | 106–121 |

The buffered write matches the microbenchmark's floor. Two guesses were wrong: that `O_DIRECT` would save much of the
CPU time, and that the large page-cache folios left by pre-writing slow down small overwrites. `O_DIRECT` saves about
10% of the CPU with nine logs and no latency, which does not pay for aligned buffers and a fallback. Both were
throwaway patches of a few lines.

Sixty new logs opened at once all had their first 16 MiB spare after 0.63 s (`-bench Start`, one run).

## Testing

The model test fails an arbitrary file operation and all later ones, also inside `Open`, and then restarts after a
kill or after a power loss that keeps a random subset of blocks and directory entries. Seven deliberate bugs (each of
four syncs removed, no header erase, two truncation errors) checked the tests. The model test found five. The header
erase has its own scripted test. Releasing the last durable batch during a segment switch survived everything, because
the model never truncates inside a `Sync`; it has a scripted test now.

Pebble's `CrashClone` draws random numbers while iterating over maps, so a seed does not reproduce a clone unless
`UnsyncedDataPercent` is 0 or 100. A failure of the model test may therefore not shrink.
