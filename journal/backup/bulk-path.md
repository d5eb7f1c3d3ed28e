# The bulk path

## Problem

Backup, restore, import and export must move 200 MB/s on 9 local nodes, while ranges split and move, without breaking a
guarantee or holding up transfers. At 120 bytes per ledger row that is 1.7 million rows/s. One scan did 1.3 million small
rows/s and one batch of 10,000 puts took 19 ms, both by holding an event loop for many milliseconds.

All figures are from 24 cores of a 32-core AMD EPYC virtual machine that other work shared, at a load average of 21 to
124. Rates vary threefold between runs, so CPU time and disk writes decided most questions. Rows are random bytes.

## The limit for writes is the disk

Nine local nodes share one disk. It wrote 1,340 to 1,460 MB/s for 9 or 27 direct writers, and 1,020 to 1,750 MB/s in the
benchmark's own probe.

| Disk writes per byte of rows | Factor | Limit at 1,400 MB/s |
|---|---|---|
| Three logs and three flushes, before any compaction | about 6.5, calculated | 215 MB/s |
| The first 600 MB of a new cluster, which also pre-writes its log segments | 8.2 to 9.0 in five of six runs, 7.6 in one | 155 to 170 MB/s |
| The first 1,000 MB | 7.2, 8.0, 7.9, 10.2 | 135 to 195 MB/s |

The measured factors include what other work wrote. The three best imports of 120-byte rows ran at 137, 137 and 144 MB/s
and wrote 8.8, 8.2 and 7.9 times that: 85%, 84% and 79% of what the probe got just before. 600 MB of 1,020-byte rows once
reached 375 MB/s, but that is a burst, with a factor of 4.4 because much was still in write
buffers. **So a sustained 200 MB/s through the log needs a faster disk, or one per node.** CPU is the next limit: 11 µs
per row on the nodes and 3 µs in the command allow 205 MB/s on 24 cores.

A wrong guess on the way: `write_bytes` in `/proc/PID/io` showed a factor of 14, more than the disk can take in that
time. The likely cause is that it counts a whole large page for each small write. `pgpgout` agrees with the file sizes.

## Options

**Ordinary one-entry transactions (chosen).** The command sorts 4 MiB of rows by group and commits up to 1,024 rows or
256 KiB at a time with `PutIfAbsent`. There is no new replicated command, so routing by key, locks, ambiguous commits,
handovers and the simulation all apply as they are. A stale list of ranges only makes a transaction span groups.

**A dedicated command with packed rows and one lock.** A profile put key locks, the coordinator's key map and the
absence checks at about a quarter of a node's CPU. To bound the gain, two unsafe builds left them out. They were never
committed, because they are wrong by design. Seconds of CPU on all nodes for 3 million rows, alternating:

| Build | Event loops | Total |
|---|---|---|
| As chosen | 16.7, 13.5, 15.7 | 37.7, 28.5, 35.5 |
| Buffers of large Prepares reserved up front | 16.2, 14.7, 16.0 | 36.1, 32.6, 36.4 |
| That, without key locks and the key map | 12.6, 9.9, 12.5 | 31.1, 24.6, 31.1 |
| That, without absence checks too | 8.7, 8.9, 10.0 | 25.8, 27.4, 29.3 |

Reserving buffers gained nothing, although `growslice` had 6% of the profile. Without key locks, CPU falls by 12 to 17%,
and no disk write is saved. A real version would add a check against each batch's lock to every transfer. The absence
checks are what keeps an import from overwriting a balance. So it was not built.

**Tables that bypass the log** would halve the disk writes, and are the only way past the limit above. They were not
built or measured. They need their own replication, crash recovery and handover rules, and unsorted input would give many
small overlapping tables whose compaction writes the rows again.

## Sorting and page sizes

Two changes in the command, timed together on 5 million rows; each affects only one of the figures.

| | Before | After |
|---|---|---|
| Import, CPU seconds in the command. One integer per row is sorted instead of the rows, and ranges are found by stepping | 19.9, 19.4, 16.5 | 16.8, 16.5, 16.0 |
| Backup, CPU seconds on the nodes. A page asks for whole small ranges, so the coordinator discards no rows past its limit | 26.0, 26.3, 29.2 | 21.7, 20.3, 20.1 |

Reads stayed ordinary scans. They reached 292 MB/s for 120-byte rows at 3.7 µs per row on the nodes, so a stream from
each leaseholder was not needed. With 20,000 ranges of 30 KB, a third of a scan is the seek into every level-0 table.

An ordered export can read ahead only as far as it buffers, so large ranges are read one page after another: 1 million
rows that began in one range took 5.0 s, and their backup 1.5 s. `--unordered` removes the order. It is off because
people compare and search exports.

## Sharing the cluster

A fixed concurrency is too low for 60 nodes or too high for 3. The window instead follows the latency above its minimum,
as background transports such as LEDBAT do. `parakv bench --rate 2000 --duration 4s` ran beside an import of 120-byte
rows, alternating. Import rates are from the input consumed, so they include what was buffered.

| Beside the transfers | p50, ms | p99, ms | Import, MB/s |
|---|---|---|---|
| Nothing | 11, 13, 14 | 26, 36, 52 | |
| Import, `--queue-delay 5ms` | 11, 15, 14 | 30, 35, 35 | 14, 13, 11 |
| Import, `--max-rate 20` | 17, 19, 24 | 49, 44, 70 | 27, 27, 27 |
| Import, 25 ms (default) | 39, 37, 38 | 97, 89, 85 | 65, 57, 46 |
| Import, no latency limit | 65, 77, 73 | 185, 203, 198 | 79, 74, 74 |
| Backup, 25 ms | 23, 26, 24 | 60, 61, 60 | |

No transfer failed. Transfers gain about the configured delay, and no value suits every cluster, so it is a flag. With
the machine at its quietest, 200 ms was no faster than 25 ms (137 MB/s both). On a busy machine it was up to twice as
fast, with transfers of up to 551 ms.

Latency does not show a store that falls behind: it accepts rows at full speed until its buffers are full, and then
blocks the event loops. The command first polled every node for that (`a794f74`). `7b1fc22` removed the polls, once
leaseholders delayed large writes themselves, which also covers other clients and new nodes.

## Parsing

`encoding/json` takes the last of two equal fields, matches names in any case, and replaces an unpaired surrogate, all
silently. `jsontext` refuses those and reads tokens without reflection. Chunks are parsed in parallel, and each waits for
the verdict on the one before, so that an invalid line leaves a known prefix imported.

Last-line-wins for a repeated key would need an order between concurrent transactions. A key with two values is an error
instead. `--overwrite` replaces only versions from before the import, which is how it notices the second line.
