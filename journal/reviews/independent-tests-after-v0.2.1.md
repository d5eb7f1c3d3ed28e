# Independent tests of v0.2.1 and of its fixes

The method is [that of the earlier tests](independent-tests-after-v0.1.1.md). Each tester was a model that had written none of the code, and worked on busy cores: for an hour on v0.2.1, and for about 30 minutes on fixes.
**The last testers still found bugs.**

## v0.2.1

| Part | Finds | What held |
|---|---|---|
| The core, with a record checked against the promises that a record can show | 5: a late commit and two early expiries from slewed or fast clocks, a late expiry, and refused gets | 1.73 million calls under 970 rounds of faults, 470 of them power losses of a device. The checker rejected 28 planted errors |
| Clients | 6: a commit in another cluster, a misleading guide, two bugs of TypeScript's TLS, and two ways to block a key | About 330,000 calls under 417 faults. The clients of v0.1.0, v0.1.1 and v0.2.0 work, apart from the known bug of v0.1.0's Python client in reconnecting |
| Operator's tools | 4: a killed export looked complete, restored rows expired early, a backup needed the system group, and an abandonment's time moved | About 790,000 calls under 654 faults, 158 restores and promotions, and the backups and data of all four releases. Its model was not tested with planted errors |

Six of their leads were then run on real processes, and four were bugs.

## The fixes

| Part | Regressions | Gaps and older bugs | What held |
|---|---|---|---|
| Locks, scans and silent connections | 3, in availability | 2 | 648,507 calls under 225 faults, and 36,354 scans beside 13,015 lease moves |
| Abandonments, quarantines and comparisons | | 5, of which two lost a last copy and two answered wrongly | About 170,000 commits beside 34 abandonments, and 142,811 calls under 31 faults |
| Clocks and elections | 1, a late expiry | 1, an early expiry | 187,157 records under 403 faults. Two of the nine runs met a limit of clocks or of v0.1.1 |
| Large gets, backups and TLS | 1, open | 1, open | 33,974 commits and 76 exports under 76 faults |
| Short commits, hung holders, promotions | 3, in availability | 1, open | About 134,000 calls under 325 faults, and 97 promotions and restores |
| The second fixes of last copies, drift and leases | 1, open | 4: a lost last copy, an early expiry and two wrong answers | 1.83 million calls under 1,447 faults, in 74 runs on four commits up to e266d34e |

Two of those 74 runs failed, both at 25415ad9. In one, three rows expired 52 to 108 ms early under slews in several zones. In the other, 31 commits were ambiguous with 183 event loops on overloaded cores; it was not repeated.

## Changed tests

A tester compared each with its earlier form. The tests that are not listed are as strict or stricter.

| Test | Verdict | State |
|---|---|---|
| `TestFirstNodeOfAReturningZoneGetsNoOtherReplicas` | Weaker: it compared only the layout, because failovers now raise the directory's version | It compares the whole directory but its version and clock steps |
| `TestCorrectedWallClockLeavesABoundedUnobservedLead` | Removed | Restored |
| `TestCeilingAfterSlowSyncsIsWithinTheBoundsOfEarlierReleases` | An expected failure on the ceiling's lead became a test of the age, which is what the fix keeps | Kept |
| `TestUnrecordedAbandonmentEndsOnlyTheEarlierSnapshots` | The same assertions. It also waits for its coordinator's directory, and so avoids a documented abort | Kept |
| `TestBackupThatPassesOnlyTheDateOfAFinalizationIsNotMarked` | Narrower: its response has the new field. Without that, as from a node of v0.2.1, the backup is still marked | Kept |
| The comparison with Raft | Equal, but it excludes a replica that yields | Kept |
| `TestBacklogOfLargeGetsWaitsAtTheCoordinator` | The same assertions, but it forges the standing delay. Its earlier backlog was the trigger of a bug | Kept |
| Two tests of large gets beside a slow group | They no longer reach the queue | The case with a standing delay is a known issue |
| The test of a client's connections | It lost three cases with a rejected rule | Two are restored, and the third is a known issue |

## Leads without a reproduction or a fix

- A finalization through a node of v0.2.1 beside v0.2.0 may still mark an intact backup.
- `is_redundant` can be 5 s old, and the marks of uncompared replicas are not renewed after a rollback.
- An abandonment may lose a stored clock step, and backups may lack the steps during an outage of the system group.
- Pauses with frozen clocks expired five rows early in one run, three of them by up to 170 ms.
- A feed once stalled for 44 s under overlapping faults on saturated cores, and for 9 s in a second run.
- TypeScript accepts a certificate with `CN=localhost` and only an IP address as its alternative name, probably by Node.js's own rule.
- Scans of few live rows among many deleted ones were slow. The cache of deleted keys records only pieces without a live row.
- Since 35da8679, healthy waiters behind hung holders often need three attempts instead of two, and their throughput fell by up to 20%.
- `promote --skip-backup` still opens a `restore --until` that the command of v0.1.1 left unfinished.
- No tester used S3. Newer versions of grpcio were not available.
