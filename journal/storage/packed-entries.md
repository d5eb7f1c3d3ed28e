# Packing the commands of a log entry

## Problem

Sixty nodes at 50,000 transfers/s write 9 to 10.5 KB per transfer to one disk, which is more than its slow phases take. The three logs are
the largest part, although a transfer has only 0.56 KB of keys and values.

A patched build wrote each proposed entry of such a cluster to a file. The sample is 13,574 transfers in entries of up to 8,000 bytes.
The machine was busy, so resolutions lagged, and the sample lacks about a quarter of them and half of the cleanups.

| Per transfer and replica | Count | Bytes |
|---|--:|--:|
| Lock: values | 7.6 writes | 411 |
| Lock: keys | | 152 |
| Lock: the record key | 7.4 Locks | 155 |
| Lock: the transaction ID | | 118 |
| Lock: the priority and the lock timestamp | | 74 |
| Lock: tags, counts, lengths, and the deltas, bounds and bases of adds | | 82 |
| The STAGING record, mostly a key of each other Prepare | 6.9 keys | 163 |
| Resolve | 4.6 | 124 |
| Decide | 0.8 | 39 |
| Cleanup and Fence | 0.5 | 9 |
| Entry headers | 0.65 entries | 6 |
| **Commands** | | **1,330** |
| **After S2** | | **1,058** |

A wrong guess was that S2 gains nothing on 60 nodes. An entry has about 11 Locks of different transactions, and S2 saves 20%, mostly on the
ten bytes that all of the benchmark's keys share. With random keys it saves nothing, because it cannot shorten timestamps that differ in their low bytes.

## Design

At cluster version 2 the leader *packs* the finished entry, and each replica unpacks it to the same bytes before it applies it. Groups keep their locks as
encoded commands, in memory, checkpoints and handovers. All of that stays as it is, and an entry is still decodable by itself.

| Field | Packed as | Bytes before, after |
|---|---|---|
| Deadline | Microseconds and node ID, relative to the previous one | 8, about 3 |
| Priority and commit timestamp | The same, assuming the previous transaction's distance to its deadline | 5 or 8, 2 to 3 |
| Lock timestamp | Relative to the previous one | 5, 1 to 2 |
| Key | The bytes that differ from the last key of the same length, or else from the previous key | 21, about 9 in the benchmark |
| Version, kind, flags, incarnation, generation, counts | One header byte says which differ from the usual value | 4 to 6, 1 |
| Nonce, value, operands of a write | Unchanged | |

Keys of one table mostly have one length and one layout, so comparing equal offsets finds common prefixes, infixes and suffixes without a hash table.

S2 still runs on the result, for values. After it has saved too little, a leader skips it for 15 times as many bytes, which pays for the packing.

An entry is packed only if that saves a sixteenth, so none is larger than its commands. Padding still keeps it at half of them or more, and the
decoder enforces that ratio. So every budget that counts the bytes of entries holds as before.

## Results

The sample again, with its keys and values replaced. Bytes are per transfer and replica. The time is that of one packing or compression and three
decodings, in µs per transfer without PGO, on a shared machine.

| Keys and values | Commands | Version 1 | Version 2 | Saved | µs at 1 | µs at 2 |
|---|--:|--:|--:|--:|--:|--:|
| The benchmark's | 1,330 | 1,058 | 872 | 18% | 3.5 | 6.5 |
| 16 random bytes | 1,239 | 1,227 | 1,041 | 15% | 1.5 | 6.3 |
| UUIDs as text | 1,694 | 1,673 | 1,463 | 13% | 1.9 | 8.0 |
| A table's prefix and a UUID | 2,124 | 1,683 | 1,546 | 8% | 5.1 | 8.9 |
| A table's prefix and a number of varying length | 1,399 | 1,129 | 1,011 | 10% | 5.6 | 7.7 |
| UUIDs, and JSON values | 2,206 | 1,594 | 1,476 | 7% | 4.3 | 10.8 |
| Random values of 4 KiB | 28,623 | 28,623 | 28,637 | 0% | 7.3 | 6.6 |

**The aim of no more CPU time was missed** by 2 to 6.5 µs of about 460, not counting what shorter messages and writes save. The profile of the
conversion is flat. `go test ./internal/storage/command -run '^$' -bench Entries` repeats the comparison with generated entries.

`scripts/summarize-benchmark.sh BINARY --nodes 60 --rate 50000 --warmup 3s --duration 25s` at dec46fdc without PGO, in three alternating pairs on
an otherwise idle machine of 32 cores. Only the gate differs. The bytes include the start of the cluster, its accounts and the pre-written segments. No transfer failed.

| Entries | GiB written | GiB on the loopback | CPU per transfer, µs | p50, ms | p99, ms | Stolen cores |
|---|---|---|---|---|---|---|
| Not packed | 14.5, 15.7, 15.1 | 11.7, 12.5, 12.1 | 469, 462, 446 | 37, 16, 20 | 927, 36, 45 | 0.6, 0.2, 1.3 |
| **Packed** | 13.7, 13.8, 13.6 | 11.6, 11.5, 11.8 | 451, 448, 462 | 20, 20, 20 | 43, 48, 51 | 1.0, 1.2, 0.8 |

The disk gets 9% fewer bytes. About half of that follows from the table above, and the rest was not traced: a shorter log also needs fewer
pre-written segments and starts its flushes later, which a short run overstates. The CPU times overlap, and **a gain in the p99 is not shown.**

## Options

| Option | Result |
|---|---|
| Convert through the decoded commands (3e23c589) | 865 bytes, but 12.4 µs: each replica decodes, encodes and decodes again. Removed |
| **Convert the bytes, in buffers with slack** | 872 bytes and 6.5 µs. It repeats the order of the fields, which a property test over all fields of the commands guards |
| Apply packed commands directly | Not built. Each Lock would still need an encoding of its own to be kept, so the estimate was no better |
| A Resolve names its lock by the deadline alone | Not built. It would save the nonce, 8% of an entry or 2% of the disk's bytes. But the leader would have to prove that no handover adds a transaction with that deadline before the entry applies |
| A Decide omits its record key | Not built: 1 to 2% of an entry, for a decoding of the record in each replica |
| Shorter record keys and keys of Prepares in the record | Not possible in a format. Recovery routes by them after any split |

What remains of the benchmark's 872 bytes is 411 of values, about 105 of nonces, about 200 of 23 keys, and about 150 of timestamps, headers and operands.
