# Halving the work per transfer

## Problem

A transfer costs the nodes about 200 µs of CPU at the peak, and the target is 110. [cpu-per-transfer.md](cpu-per-transfer.md) found a flat profile, so
three designs were to remove work instead: resolve by batch, followers that build no locks, and one log per triple. **None comes near the target, and none is merged.**
[cpu-in-small-steps.md](cpu-in-small-steps.md) has the later steps, and a finer method.

## Method

`commitbench`'s `BenchmarkTransfer` on a busy Intel Xeon virtual machine, where one binary took 133 to 199 µs per transfer in its loops. So the variants ran at the same
time, and their CPU profiles were compared. Unless a row says otherwise, they also shared each of four cores. Compare only within a row.

## Results

| Variant | Loops, µs per transfer | Apply, µs | Decision |
|---|---|---|---|
| **Upper bound of the first two designs.** A follower stores each row when it decodes the Lock, and keeps only markers and outcomes. That is incorrect, but no correct design does less. Two runs on separate cores | 174, 178 to 150, 159 | 55, 59 to 37, 39 | At most 12% of the loops, or about 8% of a node |
| Locks in the order of the log: a ring of slots with the encoded Lock inline, and an index of pointers | 199 to 196 | 59 to 56 | Within the noise |
| The same allocator for the leaseholder's participants, locks and keys too | 199 to 201 | 59 to 56 | No gain |
| Resolutions collected for 8 ms instead of 2: 23.0 instead of 26.6 messages per transfer | 173 to 169 | 53 to 52 | 2%, for locks that last 3 ms longer |
| A profile-guided build, from a profile of six real nodes | 156 to 147 | 49 to 45 | 5%. It adds 17 allocations per transfer that no test would see, and 3.5 CPU minutes to a cold build |

A correct follower must also order the adds of a key, and build its locks for a checkpoint, a handover or an election. It would gain a part of that bound, for a second
representation of every lock.

**One log per triple** was not built. On 60 nodes each of a transfer's 6.6 groups is usually in another triple, so it saves few Prepares there. The groups of a loop already share frames and
syncs. What is per entry (proposing, appending and the responses of Raft) is about a tenth of the loops. On 9 nodes it would leave 3 of 18 loops with all leases, and
`--groups 9` already lowered the peak.

## Wrong guesses

- **That apply is bound by scattered memory.** Sequential slots removed the table's copying and most of its footprint, and gained 3 µs. A command takes about 280 ns to decode
  on this machine, and a transfer has 43 of them on three replicas.
- **That the protocol is most of a loop.** At 50,000/s on 9 real nodes, 39% of the loops' iterations is the sending of frames and the start of syncs
  ([loop-stalls.md](loop-stalls.md)), and apply is 15%.

## The bytes of the log

Per transfer and replica, in `commitbench`:

| Keys and values | Transaction in each of 6.5 Locks | STAGING record | Rest of the Locks | 5.5 Resolves | Decide and Cleanup | Total |
|--:|--:|--:|--:|--:|--:|--:|
| 593 | 278 | 164 | 104 | 148 | 65 | 1,352 |

One command per batch that names earlier Locks by position would leave about 8 bytes per Resolve. That saves 0.3 KB of the 9.3 KB that a transfer writes to the disk.
Removing all of the protocol's bytes would save 2.3 KB. The markers in checkpoints add 0.5 KB. None was changed, because on a quiet host the syncs took 2.1 ms of
the p99 and 1.3 ms of the median, so the disk's volume was not the tail.
