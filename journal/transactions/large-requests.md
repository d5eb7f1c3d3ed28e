# Large requests in pieces

## Problem

In `BenchmarkOperations`, one request of 16 MiB or 10,000 keys stalled another client's transfers for up to 211 ms.

A part of that figure was false. The transfers ran in the benchmark's process, so a refusal that sent nothing to a node showed a stall
of 119 ms. They now run in their own process, and `stall-ms` is their highest latency above the idle cluster's. Those refusals show 0 to 11 ms,
with one run of 28 ms, which is the noise of the machine.

A latency cannot tell a long turn of a loop from a busy machine. A temporary patch therefore logged the thread CPU time of each turn:

| Case | Longest turn, ms | Cause |
|---|--:|---|
| `batch-put-16MiB-text` | 145 | One Prepare, entry, log record and frame of 16 MiB, each copied into new memory about nine times per node |
| The same, in the socket's handler | 63 | The direct stream's buffer grew by halves, and the request was then cloned |
| `get-16MiB` | 22 to 86 | The response was encoded, and copied into the stream's output |
| `get-10000-text` | 16 to 37 | 10,000 lookups in one request |
| `scan-sparse-then-write` | 16 | A validation's piece counted keys, but each of 1,024 empty ranges costs a seek of 8 µs |

Page faults cost more than the copies: a new MiB took 1 to 2 ms, however little was done with it.

## Decisions

**A large batch runs as an interactive transaction.** All operations are folded first, and the writes leave in pieces. The protocol is unchanged,
and the last piece carries the record.

| Option | Reason |
|---|---|
| Send the next piece after an acknowledgement | Rejected on paper. It adapts to the cluster, but 16 MiB would take 16 to 32 rounds of consensus, which is 640 ms with 20 ms of zone delay |
| Fold each piece by itself | Rejected on paper. A key with a large condition would be sent again with each piece, and a valid batch could exceed `max_lock_bytes` |
| Space the pieces by time | Chosen. The price is that a loop writes at most 350 MB/s, so 16 MiB take at least 48 ms |

A batch in pieces is open, so it would have been aborted 20 ms after a wound. It is exempt, because no client keeps it open.

**Rows are stored ahead of the entry that commits them.** An `Apply` that pauses within an entry would have let a checkpoint or a snapshot see half
of one. A command per piece would have changed the log's format. Rows are final facts, and the locks hide them until the entry is applied,
so neither was needed. Adds are still resolved in one turn.

**A read's size is unknown until it is read.** The leaseholder returns a prefix, and the coordinator asks for the rest in shares of that
length. At most 16 are in flight, since 10,000 keys of 1 MiB would otherwise be read before the limit refuses them. Spreading a scan's result
over several round trips in the same way was not built, because a page within one range would take four.

**The direct stream** collects a large frame in chunks of 64 KiB and decodes it on a goroutine, with its socket paused so that later steps keep
their order. Allocating the announced size at once would have let a header reserve 16 MiB. Large frames between nodes reuse their buffers.

## A fault that the simulation found

One of 160 seeds failed with "was rolled back" for a valid commit. A lost step had turned the commit into a rejection, which waited behind a write's
piece, and the client's late rollback overtook it. Writes had never waited before. A rollback now keeps the error of a queued rejection.

The first test of the wound passed without the exemption, because its "older" transaction had not begun. It now waits for the wound.

## Measurements

Old (`b57b5b1`) and new (`007e907`) ran alternately on a 32-core AMD EPYC virtual machine with `-benchtime 100ms`. Its virtual CPUs waited 80 to 250 s
per run for the host, most in the first pair. The figures are the three stalls in milliseconds. The changes were measured only together.

| Case | Go, old | Go, new | gRPC, old | gRPC, new |
|---|---|---|---|---|
| `batch-put-16MiB` | 96, 51, 192 | 22, 21, 13 | 54, 45, 45 | 16, 16, 17 |
| `batch-put-16MiB-text` | 74, 128, 103 | 57, 12, 13 | 140, 137, 76 | 9, 7, 10 |
| `interactive-put-16MiB` | 32, 15, 39 | 35, 15, 17 | 42, 60, 41 | 25, 35, 22 |
| `interactive-put-16MiB-text` | 79, 110, 43 | 41, 19, 17 | 100, 90, 38 | 13, 28, 21 |
| `batch-put-10000` | 19, 14, 10 | 38, 9, 3 | 20, 12, 11 | 10, 8, 13 |
| `batch-put-10000-text` | 34, 10, 18 | 27, 8, 5 | 11, 14, 8 | 15, 10, 3 |
| `interactive-put-10000` | 33, 9, 16 | 17, 16, 9 | 18, 14, 11 | 41, 16, 10 |
| `get-16MiB` | 124, 61, 35 | 5, 3, 6 | 17, 16, 9 | 4, 35, 1 |
| `get-10000-text` | 22, 10, 11 | 3, 4, 5 | 15, 8, 52 | 4, 2, 0 |
| `refuse-read_bytes` | 14, 8, 32 | 30, 29, 13 | 29, 11, 13 | 3, 5, 4 |
| `snapshot-10000-text-spans-beside-locks` | 17, 19, 17 | 5, 5, 11 | 44, 22, 19 | 13, 14, 3 |
| `scan-1000000-text-then-write` | 38, 35, 26 | 20, 7, 6 | 26, 9, 16 | 32, 10, 8 |
| `scan-sparse-then-write` | 18, 19, 34 | 35, 15, 18 | 29, 22, 28 | 28, 15, 16 |

`batch-put-16MiB` itself took the Go client 177, 96 and 289 ms before and 117, 157 and 92 after, and gRPC 131, 104 and 134 before and 137, 104 and 86 after.

The commit microbenchmark took 171.5, 171.4 and 173.0 µs per transfer before, and 177.6, 173.7 and 176.6 after. A profile puts 0.2% in the new code, and four
concurrent pairs on another machine had means of 219 and 218 µs, so the cause of those 3% is unknown.

## The review of loops

| Loop | Grew with | Now |
|---|---|---|
| A scan's merge of committed locks and unstored sums | All of them in the rest of the range, for each piece | At most as many as the scan needs rows, from 16 to 1,024 |
| A page within a transaction | All keys of the transaction | A sorted index, which only scans build |
| The router's tick | The largest burst of calls so far | Free slots are trimmed |
| A `ReadClock` | Up to 10,000 spans in a turn | 512 per request, in the queue of bulk reads |

With 3 nodes on 8 cores, 4,000 snapshots of all keys and 1,000 batches per second had a snapshot p99 of 7.2 ms with 20,000 ranges and 7.1 ms with 200,000.

## Not fixed

- The target of 10 ms is missed by 16 MiB of spread or interactive writes, and often by 10,000 writes. Nine nodes that share a machine then take the same bytes at once,
  and a value of 1 MiB is one turn of 2 to 8 ms on each.
- With 20,000 groups, 10,000 spread writes still stall for 33 to 75 ms (43 to 82 before; two alternating runs on 23 shared cores), and for up to 300 ms on 8 busy
  cores. A piece counts keys and not groups, each of which costs an entry, and all their resolutions leave at once.
- A commit after a scan of 20,000 ranges sends, locks and releases a span for each, in one Prepare per group.
  [Pieces of spans](../bugs/transactions/span-locks-of-a-commit-fill-one-entry.md) came later, but the record has a key of each range too, and cannot be divided.
- The first round of a large `Get` asks all its groups at once, so their results of up to 1.5 MiB each reach the coordinator together.
- A Prepare visits the waiting requests of its own transaction, [now at most about 1,000](../bugs/transactions/waiting-prepares-take-quadratic-time.md), and a sweep all waiting requests of its group.
