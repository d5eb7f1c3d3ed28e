# The cost of replication and apply

## Problem

`commitbench` showed 63 allocations and 12.6 KB per transfer around etcd raft v3.7, at 0.36 entries per transfer: 175 objects
per entry. Every field of a message is a pointer, each `HasReady` builds a hard state, a proposal is cloned, and each commit
builds two appends that we dropped. Apply ran before a batch's frames left, and a checkpoint copied a group's receipts twice
on the loop.

## Options

| Option | Result |
|---|---|
| Fewer `Ready` rounds and messages, through the library | Not built. By its source, the proposal, two appends, three responses and three storage messages alone are far above 10 objects |
| Bypass the library, and rebuild its node on any other event | Not built. A leader can be rebuilt only by a fake election, which loses the followers' probe and snapshot states |
| Bypass it, and replay the same events late | Chosen. It uses only the public API, and the library checks our commit index. The leader's replay still clones each entry, without its data |
| Let a follower's lock meet its resolution without a table | Not built. Few locks resolve within a delay of 4 ms, inserting and copying are about a fifth of apply, and adds need their counters anyway |
| Receipts in their own rows, written incrementally | Not built: it changes the format. A worker shares the append-only buckets instead |

## Each change by itself

`commitbench`, 30,000 transfers, three rounds with all six binaries side by side on a busy machine. The counts are exact.
Differences in time below about 10% are noise.

| Change | µs per transfer | Allocations | Bytes |
|---|---|--:|--:|
| Before | 216, 224, 215 | 78 | 19,400 |
| Steady periods | 205, 196, 188 | 15 | 6,800 |
| Apply after sending, and late on followers | 179, 172, 175 | 15 | 6,900 |
| Direct decoding of `Lock`, and sums formatted in place | 182, 178, 182 | 9 | 6,700 |
| Prefetch for a window of 8 commands | 182, 177, 172 | 9 | 6,700 |
| Checkpoints on a worker, bounded receipt buckets | 194, 167, 159 | 9 | 6,700 |

- Steady periods left the messages, frames, syncs and virtual latency exactly as they were.
- Direct decoding takes 149 to 160 ns against 226 to 254 ns. Neither it nor the prefetch shows in the total.
- The run is too short for a periodic checkpoint, so the worker's gain is reasoned, not measured.
- Resolving a single add from a cached counter, measured later: `State.Apply` took 36, 37 and 36 µs per transfer against 37, 40 and 37.

Nine real nodes, `parakv bench --local --rate 0 --accounts 100000 --duration 3s`, alternating:

| Change | Transfers/s | µs of CPU per transfer |
|---|---|---|
| Before | 89,401; 109,454; 72,991 | 222, 195, 271 |
| Steady periods | 96,139; 101,076; 74,148 | 204, 191, 262 |
| Apply after sending | 123,412; 115,013; 84,840 | 174, 182, 244 |

## Wrong guesses and failures

- Decoding and cache misses looked like most of apply. After work on both, `State.Apply` still took 38 µs per transfer on three replicas
  in a profile of a real cluster at 50,000/s, against a budget of 15. The profile is flat.
- The follower's apply timer first woke the loop on time. The extra runs raised the syncs per transfer from 0.39 to 0.49 and the
  virtual latency by 83 µs. With the timer at twice the delay a busy loop applies in passing, and both returned.
- Copying locks out of a decoded checkpoint first dropped all but a transaction's first lock. No unit test noticed; two of 32 seeds did.
- A fixed limit of 256 entries would rarely be reached in the simulation, so the limit starts at 2 and doubles.

## Steps that are still long

A checkpoint still encodes the unresolved locks on the loop. A Freeze and a snapshot encode the whole state there. An entry
is applied whole, and a pass takes a quarter of a large backlog.
