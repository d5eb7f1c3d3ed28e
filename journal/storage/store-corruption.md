# Store corruption

## The problem

Any failed checksum made a node quarantine its whole store. Nothing read cold blocks while a node ran, but every start
scanned all tables for the key filter. So one bit error on each of two nodes, in different rows, removed two of three
voters at the next restart of the cluster.

| Related fault | Cause |
|---|---|
| A damaged `MANIFEST` removed the tables before the quarantine | Pebble takes the first bad record for the end, and deletes the tables that it then does not know |
| A missing or truncated table ended the process at every start | The error of Pebble's consistency check is not marked as corruption |
| One footer bit panicked | No checksum covers the format version, and version 5 selects columnar blocks |
| `Compact` got equal bounds | Two tables of the last level ended at adjacent keys |
| `Close` hung after `ENOSPC` | Pebble retries a failed level 0 compaction ahead of a manual one, which had no context |
| The log did not open below a file system without directory syncs | It synced every ancestor, and tolerated only a permission error |

The checks missed these because each damaged one node, in one chosen byte, and expected a quarantine. The simulation
damaged only logs, and one zone at a time.

## Options

Only the last two were built. The others were rejected from reading Pebble's source.

| Option | Assessment |
|---|---|
| Excise the table and copy its spans from a peer | The unit is a table, which in a small store covers every group, so three nodes with one error each have no source. Excising one block reads its neighbors. Checkpoints and the node's identity have no copy on a peer. Applying an add reads the store, so the apply would have to wait |
| Reed-Solomon parity | Corrects any set of sectors up to its size, for a dependency and more CPU per table |
| Interleaved XOR parity per table | Needs no peer and covers metadata, indexes and footers. Two errors in a table of 32 MiB share a stripe with a probability of 1/1,024 |
| A witness that votes without rows, then replaces itself | Covers any damage to rows, but needs one intact replica and copies the whole node |

Parity handles the common damage, and the witness the rest. A background task writes the parity, not the table writer:
one code path then also covers older stores and damaged parity files.

## Measurements

Three nodes and the load generator shared 4 cores of a busy machine, with 1,000 ranges, 200,000 accounts and
`--memtable-bytes=16777216`.

| 2,000 transfers/s for 20 s, alternating | CPU per transfer, µs | Commit p99, ms |
|---|---|---|
| Before | 561, 521, 531, 574, 535, 666 | 34, 27, 29, 33, 44, 59 |
| With parity and scrub | 548, 567, 546, 561, 584, 535 | 28, 44, 59, 38, 41, 62 |

The CPU is the same within the noise. The median p99 rose from 34 to 43 ms, but the ranges overlap almost entirely, so
that needs a quiet machine.

Parity was 2.8% of 59 MB in about 40 tables, many of them small. In a run of 60 s at 3,000 transfers/s, five tables of
each node got a bit error, and the scrub repaired all 15 within 10 s. Then a quarter of a table was zeroed on two nodes.
They replaced themselves 6 s apart. The ledger had no violation in 182,276 transfers, of which 5 failed and none was
ambiguous. 300 simulation seeds passed with `Host.LoseRows` in place of every other loss of data.

## Wrong guesses

- A witness cannot keep flushing rows, because Pebble's ingestion reads the tables that it overlaps. It flushes only metadata.
- The first witness still ran garbage collection, whose checkpoint truncates the log. With two witnesses and a lagging third
  replica, that dropped the only copy of a commit (`TestWitnessKeepsItsLogThroughCollectionPeriods`).
- The first test of `Close` passed without the fix. It fails with overlapping tables and the single compaction slot of a full disk.
- `TestTwoNodesThatLostATableAreReplacedInTurn` hung in 1 of 102 runs, and restart confirmation was suspected. The replica
  states showed a group whose second replacement was still a learner. Its lease was returning to the first replacement, and
  only leaseholders counted under-replicated groups, so every node reported none. Now a leader counts during a transfer too,
  and the lease returns after the repair.

## Not solved

Two nodes that both lose their `MANIFEST` or their checkpoints cannot vote, and their groups have no majority.
