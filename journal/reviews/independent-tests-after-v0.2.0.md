# Independent tests of v0.2.0 and of its fixes

The method is [that of the earlier tests](independent-tests-after-v0.1.1.md). Each tester was a model that had written none of the code, and worked on busy cores: for an hour on v0.2.0, and for 30 to 40 minutes on fixes.

## v0.2.0

| Part | Finds | What held |
|---|---|---|
| The core, with one record checked against every promise that a record can show | 2, in availability: small scans without a limit, and large gets after a pause | 1,018,612 calls under about 500 faults, 160 of them power losses that dropped unsynced writes. The checker rejected 26 planted errors |
| Clients | 6, of which four lost or repeated a transfer or answered wrongly, all in Python and one also in TypeScript | About 300,000 calls under 420 faults, apart from three empty reads of one of those |
| Operator's tools | 4: a restart deleted a last copy, a rollback passed an abandonment, a finalization never ended, and slow uploads over HTTPS | About 670,000 commits under 570 faults |

## The fixes

**Most finds in the fixes were regressions.** Each fix had passed its own test and its original script.

| Part | Regressions or gaps | Older bugs | What held |
|---|---|---|---|
| Abandonments | 6, of which four answered wrongly beside v0.1.1. Two are open in part | | 49,692 commits under 100 faults |
| Slow disks and links | 2: early expiry after a restart, and late responses | 1: a failover over a newly slow link | 216,430 records under 91 faults |
| Full disks, catch-ups and first comparisons | 2, in availability. One is open in part | | About 720,000 records under 118 faults |
| Clients, resets and S3 | 4, in availability | | 96,000 calls under 95 faults |
| The blocking limit, and queues of reads | 4, in availability | 1: early expiry after many crashes | 563,125 records under 124 faults |
| Restarts, finalizations, jitter and the last fixes | 6: a stalled feed, two rollbacks that answered wrongly, a needless mark, refused keys and a slow failover. Four are open | | 310,412 records under 224 faults |

## Changed tests

| Test | Verdict | State |
|---|---|---|
| `TestAbandonmentThatAnEarlierReleaseRecordedEndsTheEarlierPositions` | Weaker: it lost its check of the history horizon | That check is an expected failure |
| `TestAbandonmentEndsTheEarlierSnapshots`, and the feed modes of the abandonment seeds | Narrower | Restored, with a time 1 ms earlier |
| The simulation's bound on when all nodes know an abandonment | It took the last host's clock, and seed 13 failed. The maximum is formally looser | Kept after a review |
| `TestKeyThatWasDeletedDuringAnAbsenceServesBesideAnUnresolvedRow` | Narrower: only compared replicas | The other case is an expected failure |
| `TestUnresolvedRowOutlastsTheReplicaWithItsRightValue` | It sets a repair delay of 1 s, because it relied on the bug | Kept |
| The ballast of `parakv chaos` | As strict toward the cluster, but it removes a stall of the generator that failed 2 of 8 runs | Kept after a review, and listed in the known issues |
| `TestStarvedNodeThatIsPromptWhileIdleRegainsNoLease` | As strict. It supplies the result of the CPU probe, which no test runs | Kept |
| Python's test of silent addresses | Looser than its first form: one clean round of five sufficed, so a client could repeat the addresses once after each start | Restored. Each of up to five new clients runs the whole first form, because a stall rightly repeats them. A client that ignores the rank of addresses fails it. Neither form notices the removal of a condition of `demote_address` |
| `removeUncomparedMarks` | It writes the marks itself, so its callers skip the upgrade | Kept. Two new tests cover the upgrade |
| `TestAbandonmentAtTheInitialVersionReturnsOnceItIsRecorded` | It asserts nothing if the record is pending | Kept |
| The proxy of the transport's tests | The test was wrong: a redial during its cleanup met a closed listener, and failed one run of CI | Kept after a review. It ignores a failed dial only once the test's context has ended, which is after the last assertion |
| The operator of the abandonment seeds | Narrower: after seed 97002392 it spared each node with the address of a joining host, also a dead one. The node was right to refuse the abandoned store, but the simulated host kept its store ID after emptying its directory | Restored. The host now takes a new store ID. At 447de465 the seed fails without that, and passes with it |
| `TestLapsingLeaseServesACoordinatorInAnotherZone` | Stricter: its expected failure at 365 ms is a plain test, and 370 and 375 ms are new | Kept |
| The hazards of `upgrade_test.go` | As strict: each keeps all assertions, and runs from every initial version | Kept |
| `TestResponsesLoseOtherKeys` and `TestNextPageOfRangesStartsAtAReadableKey` | Stricter. The filter of ranges moved into the service with the second test, and `TestPagesOfRangesDoNotDependOnHiddenBoundaries` checks it through gRPC | Kept |
| `TestLedgerIsExactWhileANodeIsIsolated` | Unchanged, but its two closures are named functions | Kept |
| `TestConnectThroughTLS` | As strict. The test was outdated, because the client now rightly refuses a certificate without the role of a node. Two new tests check refusals | Kept |
| `TestScanPageEndsWithinASecond` | Rightly removed with [its fix](../bugs/transactions/one-slow-result-delays-a-page.md): the seed runs something else after almost any change. A unit test has the cause, and every seed keeps the bound of 1 s | Kept |

## Leads on abandonments and the finalization

| Lead | Result |
|---|---|
| `finalize` may succeed while all three nodes of a differing group are down | Reproduced on six processes, and [fixed](../bugs/replication/finalization-succeeds-without-a-differing-group.md) |
| On nine nodes, `node abandon` once reported two groups with one copy shortly after `status` was healthy | A running move caused that report on six processes, which is [fixed](../bugs/recovery/move-looks-like-an-only-copy.md). The first run's data is gone, so its cause is inferred |
| Seed 7200282 read a deleted key without its timestamp after two abandonments | [The bug that was fixed then](../bugs/backup/abandonment-forgets-recent-deletions.md). The seed fails at 90572de3, and passes there, with both abandonments, once the collection ignores their time |

Two finders' scripts still exit with 1. That of [expired timestamps](../bugs/backup/new-timestamps-expire-beside-an-earlier-release.md) fails 6 of 29 reads, which is the known issue.
That of `restore --until` follows the manual's former advice of a time just before the log line. A time before the outage, as the manual now advises, restores the right total.

## Leads without a reproduction or a fix

- An unreadable file may quarantine the last copy of a row in a group that has not been compared yet. An uncompared voter that responds, but cannot be compared, may never be replaced.
- With syncs of 250 ms on two of three nodes, a contended load failed 36 to 74% of its transfers, also in v0.2.0.
- A hung disk of a leader beside a follower with syncs of 2 s stalled reads for 16 to 17 s, against 14 s in v0.2.0.
- Scans of 20 live rows among 5,000 deleted ones took 9 s at 400/s. Batches of 200 adds collapsed on busy cores.
- Slow syncs beside one wrong wall clock may still step cluster time. That was later [reproduced in a test of trackers, and fixed](../bugs/replication/slow-syncs-beside-a-wrong-wall-clock-step-cluster-time.md).
- The short idle limit may abort the unrelated waiters of a live client.
- 9f2d963f and 851d8523 changed behavior without a test. `TestNodeProbesItsCPUOnlyJustBeforeItsJitterEnds` now fails without the first. `TestCongestionExcusesOnlyTheJitterThatABacklogExplains` and `TestThreePreemptedProbesFailACPUTrial` fail without the second.
- Prepares, validations and clock reads still search all their keys at each wake-up.
- Nodes of v0.2.0 never report a pending record to `node abandon`.
