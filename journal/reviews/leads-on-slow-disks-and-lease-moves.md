# Three leads on slow disks and lease moves

The [tests after v0.1.2](independent-tests-after-v0.1.2.md) left these without a reproduction. None is a regression.

## Reverse scans during continuous lease moves

With 25 ms between zones and up to 33 requested lease moves per second, three processes failed no scan in four runs of v0.2.0 and four of v0.1.2.
The slowest scan of a run took 5.1 to 7.3 s, against 3.6 to 8.1 s. The cores were saturated.

Virtual time shows the timeouts in both releases. The load was 100 transfers/s on five accounts in five groups, and 10 reverse scans/s across all of them, with a timeout of 10 s.
Each cell has the median latency and the failures of 100 scans.

| Each group's lease moves | Limit 20, v0.1.2 | Now | Limit 1,000, v0.1.2 | Now |
|---|--:|--:|--:|--:|
| Never | 0.33 s, 0 | 0.33 s, 0 | 0.45 s, 0 | 0.45 s, 0 |
| Every 1 s | 0.36 s, 0 | 0.36 s, 0 | 0.67 s, 0 | 0.73 s, 0 |
| Every 500 ms | 0.54 s, 0 | 0.49 s, 0 | 5.6 s, 0 | 6.8 s, 4 |
| Every 250 ms | 3.9 s, 17 | 1.3 s, 11 | 7.8 s, 20 | 7.9 s, 5 |

**Cause.** A fresh scan takes a new bound at each leaseholder, so it waits for later locks after each move. If that wait outlasts the lease, it starts again.
A similar load showed it, with a move every 250 ms. The same scans without `is_limit_final` ask for clocks first, and those requests keep their bounds.

| Scan | Limit | Mean latency | Failures of 100 | Deliveries per result |
|---|--:|--:|--:|--:|
| Fresh | 20 | 1.6 s | 0 | 11.3 |
| Clocks first | 20 | 0.49 s | 0 | 1.7 |
| Fresh | 1,000 | 6.3 s | 9 | 9.5 |
| Clocks first | 1,000 | 0.74 s | 0 | 1.6 |

[A scan now keeps its bound](../bugs/transactions/lease-moves-starve-scans.md). A leader keeps its lease for 2 s before it returns it, so only `TransferLease` reaches these rates.

## A stopped zone beside syncs of 150 ms

The original script no longer shows the stalls of 1.5 to 2.1 s, which followed the lost vote of a lease transfer. In three alternating pairs, the slowest commit took 0.73 to 1.00 s,
against 0.91 to 1.14 s with v0.1.2. Each run had four transfers. That time is the transfer's syncs on the slow disk.

## A waived stamp

A commit whose stamp was waived does not become ambiguous if the group of its add then loses its majority. The clocks of a majority prove its order one promise later, and
the coordinator has their bounds from the predecessor's acknowledgement and the successor's push. `TestCommitWithWaivedStampsSucceedsAfterTheGroupOfItsAddLosesItsMajority` kills all three replicas.
A coordinator that has never received a frame from two of the group's replicas lacks that proof, and its commit is then ambiguous after lost contact, as the guarantees allow.
