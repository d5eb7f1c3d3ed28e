# Continuous lease moves starved scans of busy keys

**Found by** a model that wrote none of the code, as a lead, and [reproduced in the simulation](../../reviews/leads-on-slow-disks-and-lease-moves.md).

**Symptom.** With 25 ms between zones and a move of each lease every 250 ms, fresh scans of busy keys took seconds or timed out. Gets did not.

**Cause.** A fresh scan took a new bound at each leaseholder, and so waited for later locks after every move. A small one also repeated itself at each leaseholder's clock, which needs a second wait.

**Fix.** A redirect returns the scan's bound, as for a get, and the next delivery carries it. From its second such redirect on, a small scan keeps its timestamp, as a large one does.
The coordinator then reads the keys again at a timestamp that no move changes.

| Option | Why not |
|---|---|
| A new field in `Scan` | It needs a cluster version. Not built |
| Ask for clocks after a redirect | The scan would depend on the groups beyond its page. Not built |
| Keep the timestamp from the first redirect on | A slow node gives up its leases during a backlog, when [an old timestamp is costly](small-scans-time-out-after-a-failover.md). Not built |

**Measured.** The simulation had 100 transfers/s on five accounts in five groups, and 100 reverse scans across them. Each cell has the median latency and the failures.

| Each group's lease moves | Limit 20, before | With the fix | Limit 2,000, before | With the fix |
|---|--:|--:|--:|--:|
| Never | 0.47 s, 0 | 0.47 s, 0 | 0.39 s, 0 | 0.39 s, 0 |
| About every 500 ms | 1.8 s, 0 | 1.4 s, 0 | 1.1 s, 0 | 1.0 s, 0 |
| About every 250 ms | 7.9 s, 36 | 1.8 s, 0 | 2.3 s, 0 | 1.2 s, 0 |

The slowest scan with the fix took 2.2 s.

**Compatibility.** v0.1.1 to v0.2.1 decode a bool as a varint of up to 35 bits, and take any value but 0 for true. So the value of `Scan.IsFresh` carries the bound, as an offset from the scan's timestamp.
Their leaseholders take a new bound, their relays drop it, and their coordinators ignore the bound of a scan's redirect. Each of those only makes the scan wait for more locks.

**Cost.** A fresh scan that waits or pauses copies its request once.

**Tests.** `TestWaitingScanIgnoresLaterLocksAfterALeaseMove` was the expected failure, and `TestContinuousLeaseMovesStarveNoScanOfBusyKeys` also failed without the fix.
`TestScanAfterLeaseMovesIncludesTheCommitThatItAwaited` checks freshness, and `TestScanBoundIsRoundedUpOrOmitted` the encoding.
