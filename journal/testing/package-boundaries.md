# Package boundaries

`mvcc` had 65 files without tests, and `node` and `replica` 40 each. In each, one struct had methods in most files, so any
file could reach any field. The plan named nine packages to split out.

## Method

A `go/types` script listed, for a set of files, the names that it uses from the rest of its package and the names that the rest
uses from it. A package was made only if the first list could shrink to nothing, or to a few callbacks.

| Candidate | Names that it uses from the rest | Result |
|---|---|---|
| `mvcc/rowcodec` | `ErrCorrupt` and one option | Made. The plan lacked it, but the next three all need the key format |
| `mvcc/writebuffer` | The key format, and the iterator over tables | Made. The flush, the size estimate and the export had read its arena and runs. They now get `SortedRows` or a `View` |
| `mvcc/tablefs` | Constants and file names | Made, with the failure latch, which all its layers share |
| `mvcc/parity` | Table reads | Made. It exports three functions |
| `mvcc/gc`, or the merges | 117 | Not made. A merge is where garbage is dropped, and it needs the layout, the ingestion lock, the table writer and the horizons |
| `node/control`, the whole loop | The loop, the shards and most fields of `Node` | Not made |
| `node/control`, its tasks | The loop's context and six more fields | Made. Each task is a type. Heartbeats, lag samples and the node's identity stay with the loop |
| `replica/lease` | 55, and the rest uses 51 of its own | Not made. Elections and leases read and change the role, the membership and the followers |
| `replica/snapshot` | 87 | Not made. An installation replaces the log, the state and the membership. Only its window is pure, and became `flowcontrol` |
| `replica/restart` | 80 | Not made. The loader builds replicas, and a confirmation steps Raft |
| `memorylog` | None | Made |

An interface for the rejected ones would have repeated most of `Store` or `Replica`. They need a redesign as state machines with
their own output first, which is not a mechanical change.

## Evidence that nothing changed

- For `control`, `memorylog` and `flowcontrol`, the simulation's traces of seeds 1 to 8 are byte for byte those of the commit before.
- For `mvcc`, the compiler's `-m` output has no new heap variable on the paths of commits and reads. A scan makes 17 allocations, as before.
- `BenchmarkLedgerNode`, 150,000 transfers in tmpfs on a busy shared host, in CPU µs per transfer:

| Variant | Runs | Before | After |
|---|---|---|---|
| default | Alternating | 56.5, 64.1, 48.6, 52.1, 55.0, 67.0 | 62.9, 54.9, 45.5, 55.5, 58.4, 62.6 |
| default | Simultaneous | 46.9, 57.2, 51.2, 47.2 | 44.7, 50.9, 50.6, 48.8 |
| scans | Alternating | 94.6, 97.7, 116.6 | 107.9, 113.1, 116.0 |
| scans | Simultaneous | 107.0, 128.5, 103.8, 129.9 | 104.3, 118.0, 125.2, 114.9 |

The last three alternating pairs suggested a loss of up to 15%, while the host's load was rising. Running both versions at once, on
swapped cores, showed none. The noise hides a difference below about 10%, and no idle machine has measured it.

## Names

The metaphors were replaced by word-boundary substitutions per directory, because one word had several meanings: `receipt` stays in
the ledger, where it is one, `step` for the steps of a client's transaction, and `machine` for hardware. Flags, metrics, API fields
and the `Answers` row of `parakv bench` kept their names.
