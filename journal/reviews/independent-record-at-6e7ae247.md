# An independent record of clients under faults, at 6e7ae247

A model that had written none of the code listed the promises of the manual, recorded clients against real processes, and checked the record.
Its harness and checker import only `client` and `api`, share no code with `internal/harness`, and are not in the repository.
**The final record has 2,077,643 calls, 333 faults and no violation.** Earlier records showed three bugs. None gave a wrong answer, and all are fixed.

## Promises and their checks

The checker replays all commits in timestamp order on a model of every version, and compares each answer with that.

| Promise | Check |
|---|---|
| Serializability, and at most one application | Commit timestamps are unique. Every condition, bound and read of a committed transaction holds just below its timestamp, own writes included |
| Fresh reads and atomic visibility | Each get, scan, snapshot and aborted attempt fits one timestamp that includes all commits acknowledged before it. Values, commit timestamps, order, bounds and absent keys are compared |
| Past reads and page tokens | They equal the model at their timestamp or fail as expired, also while the retention falls and rises. Tokens pass between clients |
| A definite answer is never wrong | No failed commit is in the feed or in a read. A failed condition names the first failing operation, with its row. `GetOutcome` agrees with each sampled commit |
| Resolvable ambiguity | Every ambiguous commit gets an outcome. For the Go client, any read after the error already shows it |
| Order in real time | It holds for the writes of one key, and for the commits of one client |
| Returned balances, maximums and 128 bits | Each known balance equals the model's |
| Change feed | Feeds of all keys, of spans and from past positions have exactly the model's transactions, across resumptions and while the feed is turned off and on |
| Expiry, `delete-span` and `CountRows` | Only selected rows are deleted, and none early. A rule of 30 minutes deletes nothing when clocks jump by hours. No selected row remains, and counts are exact |
| Backup, export, `restore --until`, standby and `backup changes` | Every row and, except in an export, every commit timestamp equals the model. The commands are killed or paused, and so are the target's nodes |
| Verification | Replicas are equal after each run. A build that dropped 1 in 2,000 versions on each replica left differences, which were all repaired |
| Upgrades | Nodes and commands alternate between v0.1.0 and this release under load. Data and backups of ffcd78c, killed under load, open whole |
| Access control | A client with two grants draws from the whole workload, and gets and changes no other key |
| Python and TypeScript | Their batches, transactions, reads and feeds are in the same record |
| Durability, splits, merges and handovers | All of the above holds across the faults below, and a last scan equals the model |

The checker rejected each of 18 errors that were injected into a valid record. They include a stale read, a reverse scan out of order, a commit reported as failed,
an add applied twice, a wrong balance, a feed that omits or repeats a transaction, an early expiry, and a restored row with another timestamp.

## The final record

There were 20 runs of 20 to 130 s of load on 3 to 12 nodes, 11 of them with the profile-guided build. Four used TLS, and three SeaweedFS.
They had 6 cores, which they shared with the project's tests. Most offered 700 to 1,500 calls/s, and one 7,400, with skewed keys of up to 4 KiB and transactions of up to 15 MiB.

Each attempt of an interactive transaction counts as a call.

| Recorded | Count |
|---|--:|
| Committed | 1,078,960 |
| Failed conditions | 67,576 |
| Other definite failures, mostly overload and timeouts from 300 ms | 350,746 |
| Ambiguous, and later resolved | 1,121 |
| Reads outside transactions | 579,240 |
| Calls from Python and TypeScript, among the above | 19,457 |
| Rows read, and returned balances | 15,977,677 and 220,570 |
| Outcome queries | 22,993 |
| Whole clusters, restores and exports compared | 55 |

| Fault | Count |
|---|--:|
| Kills of one node, two, a zone or all; crash loops; stranded transactions; simulated reboots | 113 |
| SIGTERM, drains and decommissions | 34 |
| Pauses of a node, a zone, a majority or all | 62 |
| Partitions, also one-way and of one link | 40 |
| Slow links and syncs, and clock offsets | 38 |
| Damaged, truncated or removed files; wiped and rolled-back disks | 38 |
| Full disks | 8 |
| Beside those: lease transfers, splits, changes of the placement settings, and signals to backup commands | 837, 1,165, 588 and 28 |

Two of the runs had only faults that leave every group a majority, and timeouts of 10 s, or 4 s in Python and TypeScript. One of their 143,695 calls failed:
a Python transaction timed out during a decommission, while another overloaded cluster shared the cores.

## Bugs found before the final record

The 56 earlier runs had 6,273,320 calls.

| Bug | How it showed | Fix |
|---|---|---|
| The Python client never reconnected after all its endpoints were down | Its feeds hung after a kill of all nodes, while those of TypeScript went on | 3c417d05 |
| A restored cluster refused the timestamps of its own v0.1.0 nodes | Both feeds ended with `HISTORY_EXPIRED` during a rollback | 5361c76e |
| A continuous backup took no more snapshots once its retry delay exceeded the history retention | Nothing was restorable after 80 s with changing retentions | 2d34fe25 |

One run reported 702 wrong failed conditions. That was the checker's error: ffcd78c sends no commit timestamp with them.

Some checks ran only before the last commit: finalizing an upgrade during faults; a build with invariants that preloads every read; roles, revocation,
redaction and the audit log through the commands; and transactions of 16 MiB on nodes with `--memory-bytes` of 64 MiB. None found a fault.

## The overload scenario

`parakv chaos --scenario overload --nodes 3 --share-cores` ran six times on the same saturated cores. The first five also ran beside two of the record's clusters.
None reported a wrong answer or an ambiguous commit. **Three missed the scenario's limit of 50% of the peak.** The other load changed during each run, so these runs cannot separate its effect from the product's.

| Run | Committed under overload, with timeouts of 5 s and 1 s | End |
|---|---|---|
| 1 | Not reported | Stopped after 130 s by an outer timeout, before its checks |
| 2 | 120% and 62% | Stopped likewise, during the comparison of the replicas, which reports that as a violation |
| 3 | **40%** and **36%** | The same |
| 4 | **35%** and **10%** | The same |
| 5 | **33%** and 98% | Complete, with that one violation |
| 6 | 88% and 56% of 21,197/s | Complete, without a violation |

## Not reached

- **The [reverse scan out of order](../bugs/transactions/reverse-scan-returns-a-row-out-of-order.md) did not recur,** in 113,247 statements and the other reverse scans. Reading the write buffer, the leaseholder's scan and Pebble's `SeekLT` gave no cause.
- No checked run came near 50,000 transfers/s. The fastest offered 15,000 and committed about a third. A run that offered 25,000 was stopped before its check had finished.
- Bounds on latency, failover, feed lag and the delay of expiry were not checked. The causes of ambiguous commits were only sampled; those followed pauses and kills of a majority.
- There was no real power loss, no partition between a client and a node, no abandonment, no import, no separate machine, no large store, and no Amazon S3.
