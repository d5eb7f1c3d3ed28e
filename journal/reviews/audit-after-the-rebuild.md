# Audit after the rebuild of the commit path

A model that wrote none of the system recorded clients under faults with its own driver, and checked the record with its own
checker. Neither is in this repository. The driver uses `localcluster` to inject faults, and neither `history` nor `workload`.
[audit.md](audit.md) has the earlier audits.

No completed run lost a commit or gave a wrong answer. The availability check failed in several runs; see [Findings](#findings).

## Promises and checks

Every transaction also writes a key of its own, so a final scan shows whether and when it was applied. The checker replays the
applied transactions in timestamp order.

| Promise | Check |
|---|---|
| Durability | Each acknowledged commit is present at its timestamp. The final scan equals the replay, also with each zone partitioned in turn |
| Fresh reads | A read, a failed condition and a commit follow every commit on their keys that was acknowledged before they began |
| Serializability | Timestamps are unique. Conditions, bounds, gets and scans hold just below the commit timestamp |
| Atomic visibility | Each get, paged scan, snapshot and aborted transaction equals the replay at one timestamp |
| Failed conditions | The replay fails at the same operation, for the same cause and with the same value |
| One outcome | Every definite response to an ID, from any node, agrees with the final scan. No lock or record remains |
| Resolvable ambiguity | None without a fault, a cancellation or a repeated ID. `GetOutcome` is right, also when it races with the commit |
| Availability | Unless a majority is lost, no transfer or get of the Go client fails within 10 s. Full replication returns within 60 s |
| No crash | No node exits, panics or quarantines intact data |

Each run corrupts one call for each of the first eight rows, and fails unless that check reports it. On the binary of 9d3c639, the
checker also found the known wrong answer to a re-sent ID, 2,320 times in one run.

## Method

The clients were the Go client, on both streams and with both commit protocols, unary gRPC and the raw `Transact` stream. They
sent transfers between skewed accounts, concurrent duplicates, batches with every condition, values of 0 bytes to 1 MiB, batches of
500 writes, cancelled commits, one ID to several nodes, interactive transactions, scans, and fresh and past snapshots.

The 25 faults ran in a seeded order, most for 0.3 to 2.3 s:

- A node or a zone: kill, pause, partition, one-way partition and wipe.
- A node: SIGTERM, throttling, a slow disk, a slow link, stranded transactions and an older copy of its disk.
- A zone: a clock offset and a flapping partition.
- A majority: a kill of all nodes, a kill or pause of two zones, overlapping kills, and a kill with unsynced log batches during a partition.
- Lease transfers, and added groups.

Two more runs flipped bits in one node's tables, parity files and log.

## Results

Other tests kept the load average of the 32 cores between 20 and 120, so the latencies are no benchmark.

| Commit | Cluster | Requests/s | Faults | Calls | Acknowledged commits | Wrong answers | Availability failures |
|---|---|---|---|---|---|---|---|
| 98d1d2f | 9 nodes, `--share-cores` | 2,000 | 30 | 217,564 | 117,982 | 0 | 109 |
| 98d1d2f | 9 nodes without that flag | 4,000 | 26 | 413,175 | 220,500 | 0 | 1,097 |
| 98d1d2f | 9 nodes, `--groups 2000` | 2,000 | 22 | 242,523 | 132,022 | 0 | 6 |
| 98d1d2f | 6 nodes, `--tls` | 2,000 | 29 | 219,522 | 119,512 | 0 | 375 |
| 98d1d2f | 3 nodes, `-tags invariants`, 4 MiB write buffer | 2,000 | 31 | 218,237 | 121,763 | 0 | 0 |
| 98d1d2f | 3 nodes, `-tags invariants`, bit errors; two runs | 1,500; 1,000 | 8 | 139,914 | 81,677 | 0 | 0 |
| e36474b | 3 nodes on 4 cores, `-tags invariants`, 4 s of history | 250 | 15 | 13,514 | 7,822 | 0 | 0 |
| e36474b | 9 nodes on 9 cores, six kinds of fault | 2,000 | 17 | 117,370 | 64,227 | 0 | 0 |
| e36474b | 9 nodes, `--share-cores` | 2,000 | 29 | 216,282 | 116,752 | 0 | 0 |
| e36474b | 9 nodes, `--groups 2000` | 2,000 | 19 | 229,908 | 122,517 | 0 | 480 |
| e36474b | 6 nodes, `--tls` | 2,000 | 28 | 219,413 | 116,806 | 0 | 564 |

At 98d1d2f, 10 of the 11 `chaos` scenarios passed in one run each. `disk-loss` reported one ambiguous commit without lost contact.
The external reproductions of earlier faults passed: 8 scripts, 9 node tests and 3 store tests. At e36474b, only `random`,
`zone-outage` and `large-transaction` ran again, and passed.

## Findings

| Finding | State |
|---|---|
| A node panicked in a lease transfer under load: a waiting Decide became due after Raft had begun to drop proposals. `large-transaction` and `clock-skew` hit it too | Fixed in 41183f8 |
| `disk-loss` hung in 4 of 5 runs. If its kill came over 400 ms after its partition, the intact replica waited for the wiped node, as documented | The scenario abandons that node since 6d22675. Its checks of answers are unchanged, but it no longer requires a repair without an operator. The auditor wrote this change, so it needs another reviewer |
| With `--batch-interval`, which a local cluster sets below two cores per node, a scan of 30,000 rows took 4 to 14 s or timed out, against 0.75 s at 9d3c639. The interval separated the 100 µs turns of bulk reads | Fixed in e36474b: 0.7 s. The first, third and fourth run above had that interval |
| During and just after a minority fault, such as a slow or wiped node, calls fail with `ErrOverloaded`: slow commits lower the admission limit to as little as 64. At 98d1d2f, at most 4 of the 1,587 failures were instead timeouts. With 2,000 groups, gets timed out during the rebuild of a node at both commits | Open. The errors are definite. The limit has the same rule at 9d3c639, which had 36 availability failures in the run with six kinds of fault |
| Single transfers and gets took 5 to 10 s during minority faults, as at 9d3c639 | Open and not traced. The slow calls share hot keys with interactive transactions |
| `chaos` reports ambiguous commits without lost contact on an oversubscribed machine. The 5 that were traced were interactive transactions that began with under 0.7 s of their context left | Open. On one core, `random` had 5 such commits, and 16 at 9d3c639 |
| A node repairs one table from its parity per internal restart, about every 2.4 s. With 25 damaged tables it had not finished after 55 s; with 11 it recovered | Open. The other replicas serve meanwhile |
| `coordinator-crash` once stranded only 1,476 transactions at a load average of 60, with 2,542 requests shed | It passed at 98d1d2f |

## Errors of the audit itself

- The first checker reported 15 partial reads. It did not expect an aborted transaction to scan its own write of a key that was never committed.
- The slow scans were first blamed on the race detector. A control run without the detector exposed them.
- Two runs whose final scan timed out could not be checked, and neither could those that reached their time limit. They are not in the table.
- No run with the race detector completed its checks, and none logged a race. With it, Pebble records a stack for each table iterator,
  which took most of a snapshot's time, and one rebuild did not finish in two minutes.

## Not covered

Power loss, more than 9 nodes, the peak load, full disks, and backup and restore. Only `chaos` covered overload and decommissions.
