# Independent tests of v0.1.2 and of the changes for v0.2.0

The method is [that of the earlier tests](independent-tests-after-v0.1.1.md). Each tester was a model that had written none of the code, and worked for 30 to 35 minutes on busy cores.

| Part | Finds | What held |
|---|---|---|
| The last fixes of v0.1.2 | 4: three in the cutoff of `delete-span`, and an abort of Python at its exit | 207,802 calls under 59 faults, and 236 deletions |
| Differing rows, abandonments, restored ages and the new cutoff | 5: a differing row was served after the finalization, a running backup passed an abandonment, two in a refused promotion, and a difference that spread to other keys | 220,000 calls under 43 faults, and 208 deletions |
| Planned lease moves | 1 regression: a move lost its vote beside a stopped zone | 1.16 million calls under 517 faults and 30,000 moves, partly with mixed releases |
| Stalls, jitter and slow links | 8, all in availability: two regressions, four incomplete fixes, and two older bugs of slow disks | 443,000 calls under 91 faults, apart from one of those older bugs |
| Cluster version 2, packed entries, flushes and merges | 1 older bug: the time of an abandonment can precede its lost commits | 984,000 calls under 548 faults, with power losses and rollbacks |
| The fixes of finalizations, promotions, Python and S3 | 5, of which one answered wrongly: a crash during the finalization served a differing row | |
| The fixes of lease moves, relays and slow disks | 2 older bugs, with a slow disk and a slow link | |

## Changed tests

| Test | Verdict | State |
|---|---|---|
| The benchmark's check of statements | A transient error discarded a wrong row | Restored |
| `TestOutageDoesNotDelayTheCutoffOfASpanDeletion` | It accepted a refusal or a cutoff | It requires the refusal |
| `TestAbandonmentEndsTheEarlierSnapshots` | Loosened with cluster version 2, for the cause of the last find above | Restored. It passes, for a reason that was not traced |
| `TestUnresolvedRowIsRefusedOnlyAfterTheFinalization` | A second verification hid a bug | That verification is removed |
| The unit tests of the cutoff | The bound is 1.25 s, where a steady clock had 0.5. The case of a lagging node is gone with the reading of its clock | Looser |
| `TestCutoffOfTheEarlierReleaseKeepsRestoredRows` | It checks only when the refusal applies | Narrower |
| The comparison of steady periods with the Raft library | It omits the flush and the early election of a lease transfer | Narrower |
| The latency of a lease move | ccfaab2d replaced the cases of one group and of clients on the predecessor with a pausing predecessor, whose bound is 4 R | Narrower |
| `TestLargeValueSeedsKeepEveryRow` | The test was wrong: chunks of 256 bytes, which no node sends, took 62 s in one seed. It still catches the lost rows | Its chunks have 4 KiB or more |

## Leads without a reproduction or a fix

- With 25 ms between zones and continuous lease moves, reverse scans timed out in 3 of 3 runs, against 0 of 2 with v0.1.2. [Followed up](leads-on-slow-disks-and-lease-moves.md).
- A stopped zone and one disk with syncs of 150 ms stalled commits for 1.5 to 2.1 s, against 0.9 to 1.2. It was not repeated after the fix of the lost vote. [Followed up](leads-on-slow-disks-and-lease-moves.md).
- A node that was decommissioned while down, and restarts with v0.1.2 after the finalization, keeps running and keeps its data.
- A limited scan is refused if a differing key directly follows its last row. `restore --abandon` skips the check of the ages.
- A merge at 128 KiB/s may hold the merger's mutex for minutes, which delays garbage collection.
- A commit whose stamp was waived may become ambiguous if its add's group then loses its majority. [Followed up](leads-on-slow-disks-and-lease-moves.md).
- After restarts of all nodes, the TypeScript client of v0.1.2 failed slightly more calls than its predecessor, in 8 of 8 pairs.
