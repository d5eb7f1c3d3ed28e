# Audit after the work on sustained load

A model that wrote none of the system recorded Go clients under faults with its own driver, and checked the record with its own checker.
Neither is in this repository. The driver uses `localcluster` to inject faults, and neither `history` nor `workload`. It aims at what is new
since [the previous audit](audit-after-the-rebuild.md): merges that collect garbage, replicas that count while their rows stream, restarts
with two zones, and admission.

No run lost a commit or gave a wrong answer. Availability and the rule for ambiguous commits failed in some runs; see [Findings](#findings).

## Promises and checks

The promises are those of [guarantees.md](../../docs/reference/guarantees.md), and the retention periods. Every attempt of a transaction also writes a key of
its own, so a final scan shows whether and when it was applied. The checker replays the applied transactions in timestamp order.

| Promise | Check |
|---|---|
| Durability | Each acknowledged commit is present at its timestamp |
| Durability on every replica | The final scan equals the replay, also with all leases moved to each zone in turn |
| Fresh reads | A read, a failed condition and a commit follow every commit on their keys that was acknowledged before they began |
| Serializability | Timestamps are unique. Conditions, bounds, gets and scans hold just below the commit timestamp |
| Atomic visibility | Each get, scan, snapshot and aborted attempt equals the replay at one timestamp. A past snapshot is exact or expired |
| Failed conditions | The replay fails at the same operation, for the same cause and with the same value |
| No wrong definite answer | No failed or retried attempt was applied |
| One outcome | `GetOutcome` agrees with the final scan, for ambiguous commits and for acknowledged ones of up to 40 s ago. No lock or record remains |
| Retention | No read or outcome expires early, in cluster time |
| Ambiguous only after lost contact | None without a fault. With a live majority and a timeout of 1 s or more, none unless the client lost its node |
| Availability | No call with a 10 s timeout fails unless it overlaps a lost majority. A commit to 150 ranges succeeds while the fault lasts. The cluster is healthy 60 s after it, and no node exits |

**The checks can fail.** Each run corrupts one record for each row, and reports a check that misses it. None did. Two builds had an injected bug:

| Bug | Calls | Wrong rows in the final scans | Other violations |
|---|---|---|---|
| A merge drops a deletion although the other tier has an older version | 26,306 | 1,264 | 215 reads, 36 commits, 17 conditions, 1 stale read |
| A snapshot omits the key lists that replace collected deletions | 36,077 | 39 | 4 reads |

## Method

Four clients, in three zones and on both streams, start calls at a fixed rate whatever their latency. They send transfers between skewed
accounts, duplicates of earlier transactions, batches of puts, deletes, adds and conditions, batches of 500 writes, interactive transactions, gets,
scans, snapshots of up to twice the history retention ago, and outcome queries. 4% have a timeout of 0.1 to 1 s. A quarter of the batches' keys
come from a moving window, so that no later write hides a restored row.

The clusters have 2,000 ranges, write buffers of 2 to 4 MB, `--memory-bytes` of 128 MiB, 4 s of history and 15 s of outcomes, unless the table
differs. While a node lags, 200 to 500 puts of 24 KiB per second push it past the retained log. The 27 faults run in a seeded order:

- A node or a zone: kill, clean stop, pause, partition, one-way partition and wipe. A node: a slow disk and a slow link.
- All nodes: a pause and a kill.
- Two zones only: after a kill of all nodes, after staggered kills, and with restarts while the third is down.
- A lag of 7 to 10 s, after which another zone is killed or partitioned within 0.8 s. Variants restart the lagging node twice, let two zones lag in turn,
  change the number of groups meanwhile, or move the leases to the lagging zone.
- Kills during the rebuild of a wiped node.
- A *storm*: 15 s of overlapping kills, stops and pauses of zones, which ends with one zone down.

## Results

The nodes and the driver ran on 8 cores that other tests also used, at a load average of 23 to 92 on 32 cores, so the latencies are no benchmark.
Only the last three runs of edced1d have all 27 faults each. In two runs, one final scan began while a third of the leases were still moving.
*Unserved* counts violations of availability, and *ambiguous* those of the rule above it.

| Commit | Cluster | Calls/s | Faults | Calls | Acknowledged commits | Wrong answers | Unserved | Ambiguous |
|---|---|---|---|---|---|---|---|---|
| 0cc8b05 | 3 nodes | 1,500 | 3 | 48,260 | 24,719 | 0 | 0 | 0 |
| 0f62475 | 3 nodes on 3 cores | 1,500 | 8 | 335,541 | 128,424 | 0 | 58,894 | 8,275 |
| 0f62475 | 9 nodes on the other 5 | 1,500 | 19 | 270,632 | 131,711 | 0 | 0 | 0 |
| 748437b | 15 nodes | 1,500 | 15 | 197,997 | 98,934 | 0 | 0 | 0 |
| 748437b | 3 nodes, wipes and two lagging zones | 1,500 | 5 | 114,913 | 59,456 | 0 | 0 | 0 |
| 6318bf0 | 3 nodes, `-tags invariants`, 2 s of history | 600 | 8 | 122,225 | 65,576 | 0 | 541 | 72 |
| 6318bf0 | 9 nodes beside those, 20 s of history | 800 | 9 | 171,823 | 103,382 | 0 | 0 | 0 |
| 7a705b6 | 3 nodes, storms | 1,500 | 4 | 189,567 | 94,546 | 0 | 662 | 19 |
| 7a705b6 | 9 nodes, 2 GB of memory, 8 MB buffers, 10 s of history; pauses, partitions, slow nodes | 4,000 | 19 | 286,176 | 132,090 | 0 | 0 | 0 |
| 7a705b6 | 12 nodes that grow to 15, 3 s of history | 900 | 8 | 156,155 | 90,729 | 0 | 1 | 0 |
| 7a705b6 | 3 nodes beside those, 300 groups, 1 s of history | 500 | 3 | 64,926 | 31,967 | 0 | 3,202 | 186 |
| 7a705b6 | The same alone, with the same seed | 500 | 9 | 68,735 | 38,659 | 0 | 0 | 0 |
| edced1d | 3 nodes that ran e58cde6 for the first 30 s | 1,000 | 6 | 72,122 | 36,396 | 0 | 0 | 0 |
| edced1d | 3 nodes | 1,000 | 37 | 277,360 | 139,243 | 0 | 0 | 0 |
| edced1d | 9 nodes | 1,500 | 29 | 449,426 | 229,997 | 0 | 0 | 0 |
| edced1d | 15 nodes | 1,500 | 31 | 446,541 | 231,141 | 0 | 854 | 0 |
| 48de334 | 3 nodes | 1,000 | 16 | 146,259 | 75,426 | 0 | 0 | 0 |
| 48de334 | 9 nodes | 1,500 | 18 | 218,225 | 111,318 | 0 | 0 | 0 |
| 48de334 | 15 nodes | 1,500 | 17 | 240,338 | 125,717 | 0 | 0 | 0 |
| 48de334 | 3 nodes, the two faults that those three did not reach | 1,000 | 4 | 69,688 | 37,668 | 0 | 0 | 0 |

In the three full runs of edced1d, the merges dropped 3.9 million versions, and replicas installed 774 snapshots.

## Findings

| Finding | State |
|---|---|
| In four runs on 3 nodes, the backlog of an outage took 10 s to over a minute to drain while rows streamed. Calls timed out with a live majority, and commits were ambiguous without lost contact, typically because the record's group did not answer in time. The two runs with CPU samples had 0 to 16% idle cores. Their profiles have no dominant function: table reads, merges and a snapshot's key lists take at most about a quarter each. With 37% idle, the run with 300 groups passed | Open, and a limit in [guarantees.md](../../docs/reference/guarantees.md#limits). Admission kept requests that then waited for seconds |
| After about 5 s without a majority, 854 new calls failed with `ErrOverloaded` while the backlog drained, which took 3 s. The cores were 12% idle over that run | Open. The errors are definite |
| One interactive transaction failed after 12 attempts in 9 s, with one zone lagging and another killed | Open and not traced |
| Restarts moved cluster time up to 8.9 s ahead of wall time, after 29 faults in 270 s | As [documented](../../docs/design/architecture.md) |

## Errors of the audit itself

- The retention check first measured ages in wall time, and reported 75 reads as expired early. Its second version underestimated the lead of cluster time
  during a backlog, and reported 22. The third takes the lead from the starts of commits, allows 40 ms, and reports none in those 22.
- Two clusters at a time exceeded the cores: a node with a 2 MiB write buffer and a 16 MiB block cache used 1.7 cores during a rebuild. The later runs have one cluster.
- The check for ambiguous commits during faults was added after the first eight runs, and has no corrupted record. It was repeated on the three that had unserved calls;
  the other five had no ambiguous commit with a 10 s timeout and a live majority.

## Not covered

Power loss, damaged or rolled-back disks, clock offsets, more than 15 nodes, the peak load, default buffer sizes, full disks, TLS, and backup and restore.

## Seeds 100,001 to 112,000

Five of these failed at eeabfdf. Seed 104292 was the checker's fault. A transaction read a key as absent, another deleted that absent key, and
the first committed 460 ms later, with a history of 270 ms. The store's horizon had passed the deletion, so the validation found what the read had found,
which is right. The checker allowed a missing timestamp only at the horizon of the read. At a commit it now also uses the commit's horizon;
values, and each read at its own timestamp, are checked as before.

The other four were faults of the product, in [disk-moves.md](../replication/disk-moves.md) and [cluster-bootstrap.md](../operations/cluster-bootstrap.md). With those fixes,
seeds 100,001 to 110,200 pass at 79eb53c.
