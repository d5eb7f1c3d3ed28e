# Compressing log entries, and writing table blocks without Pebble

The first table was reconstructed from the messages of three commits, whose runs were not kept.

| Commit | Change | Reason |
|---|---|---|
| 00a60de8 | The leader compresses each entry once | An entry's commands repeat parts of their keys, and the disk's bytes limit the sustained peak |
| e55db75f | Only entries of 8 KiB or more | Compressing all was the wrong guess: at 50,000 transfers/s on separate machines, the smaller ones cost 4% of a node's CPU |
| 65a1360c | The store encodes and compresses data blocks itself, in Pebble's format | Pebble's writer, and Snappy's search through incompressible values, took a tenth of a node's CPU |

## Entries from 512 bytes

At 50,000 transfers/s most entries have 1 to 4 KiB, so the limit of 8 KiB left the log uncompressed at the very load that
[saturates a shared disk](../performance/long-run-tail.md). That entry planned to compress the log's batches, in a new format. The format of entries already allows it, and
compresses once for three logs and two frames.

S2 on 18,000 entries of real nodes, on an Intel Xeon:

| Bytes of commands | Below 256 | 512 | 1 Ki | 2 Ki | 4 Ki | 8 Ki |
|---|--:|--:|--:|--:|--:|--:|
| Saved, % | 8 | 15 | 19 | 21 | 22 | 22 |
| ns per byte | 3.3 | 2.7 | 2.1 | 2.0 | 2.0 | 1.3 |

Its two slower encoders save at most 2% more from 512 bytes on, because the rest is random values and IDs.

`parakv bench --local --rate 50000 --duration 95s`: 9 nodes on disk at e0b75d0f, in three alternating pairs on a quiet machine of 32 cores. Only the limit differs. No transfer failed.

| Limit | GiB written | p50, ms | p99, ms | Of that, syncs | p99.9, ms | CPU per transfer, µs |
|---|---|---|---|---|---|---|
| 8 KiB | 44.0, 44.1, 46.1 | 4.9, 4.7, 4.8 | 10.8, 9.1, 12.9 | 4.5, 3.0, 4.1 | 18, 27, 58 | 419, 419, 419 |
| **512 bytes** | 40.5, 41.0, 41.1 | 4.9, 4.5, 4.7 | 10.1, 7.6, 10.3 | 3.9, 2.1, 2.6 | 18, 15, 35 | 420, 415, 418 |

The disk gets 8% fewer bytes. The p99 is lower in each pair, by 6 to 20%, but the ranges overlap, so three pairs do not establish the size of that gain.

**The price** is 5 µs per transfer, or 2.6%, where loops do not spin: 193, 187 and 196 µs against 198, 192 and 201, with both variants on the same four cores at the same time. Entries
at the peak were compressed before. Compressing only while the disk is congested was not built: a leader does not see its followers' disks, and a slow phase
seems to follow from the bytes written before it.
