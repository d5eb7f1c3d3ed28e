# Review of the tests and promises that changed after cead745a

A model read the changes of all existing tests, harness rules, `.ci` and `docs/reference/guarantees.md` from cead745a to fcc3ead4. It wrote only those under "Changed by the review".
Verdicts come from reading, except where a run is named. The history checker lost no check, and no simulation lost a fault or a minimum path count.

## Changed by the review

| Test | Finding | Change |
|---|---|---|
| `FuzzImport` | **Weaker.** It had required the store to equal an accepted chunk, and then only to be a subset of it. An import that dropped rows passed | It again requires every row of a complete stream, within its section's keys and including blocks. It fails if the import omits its buffered rows |
| `TestOnlyTheFirstBulkReadOfABatchSkipsTheQueue` | Deleted with its file, although the rule remains | Restored for the new queues, as `TestOnlyTheFirstForegroundScanOfABatchSkipsTheQueue` |
| `TestDeniedChangeFeedEndsWithItsCause` | New. A denied feed never ended in TypeScript and Python, which took `PERMISSION_DENIED` for a lost connection. The Python client was silent for the test's 250 s | Both return the node's error |

## Weaker, and left so

| Test | Change | Reason |
|---|---|---|
| `TestLagWithoutAnOutlierMovesNoLease` | A pause of 300 ms moved no lease. Now that holds for 99 ms, and for 300 ms only without silence reports | **The promise changed.** A longer pause is a failover by design, and aborts the node's open transactions |
| The placement model's limit of concurrent copies | A copy below 16 MiB counts as a fraction, so a node may receive up to eight times as many | That is the fix for slow placement. Large copies have the same limit |
| `TestBulkReadsAreLimitedByKeyCountAndLeaveRoomForOtherRequests` | Deleted with the limit of 32,768 pending keys | Reservations of memory replace it, and `TestLargeReadsThatWaitForAnotherGroupHoldBoundedMemoryAndAreNotDiscarded` bounds those. No test bounds the pending keys, other than by the bytes of requests |
| `TestBurstOfLargeReadsYieldsTheEventLoop`, `TestSmallReadWaitsForABoundedPartOfABurstOfLargeReads` | Deleted with the leaseholder's budget per batch | The caller's credits bound that now, and the scripts of `read_burst_test.go` bound a small read's latency. No test bounds one batch's bytes for many callers |
| The five tests of `client/slow_download_test.go` | Deleted. They ran in virtual time, and bounded the latency of an overdue commit | Three were expected failures. `TestSmallCallsOvertakeDownloadsFromTheOnlyEndpoint` has the hardest case, one endpoint, on real sockets and with a bound in bytes. The cases with a second node or zone tested a way around the download, which is deleted |
| `TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint` | The get of an open transaction must end before the upload, instead of within 1 s, and the idle timeout is longer | That get was an expected failure. The bound in bytes is that of the test's other calls, and a get that waits for the upload fails it |
| Five tests of uploads in `client`, and `TestUploadDetector` | Deleted with the second connection and the detector | `TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint` and `chunks_test.go` cover the chunks that replace them |
| `TestLargeReadArrivesInPiecesOfOneSnapshot` | At most 16 remainders in transit, instead of exactly 16 | The bound is the property, and the test still waits for the first |
| `TestGroupsSinceAVersionCoverTheRangeOfThatVersion` | After a merge, it expects the groups of a wider span | Still an equality, and the same one without merges |
| `TestShareFollowsTheRateOfCommits`, and the scripts of `bulk_work_test.go` | They need 1,250 and 6,000 commits/s for the pauses that 300 and 2,000 caused | Both are newer than cead745a, and follow a changed rule: bulk work pauses less under a light load. Their limits are the same |
| The benchmark's audit and its check of imported rows | The audit is background work. A row of an expiring table may be absent | Latencies beside `--audit` are not comparable with earlier ones. A row that exists must still be exact |

## As strict, or stricter

| Test | Change |
|---|---|
| `TestResumedLeaderServesNoReadAndNoFailedCondition`, `TestOwnWaitForAFailoverDoesNotCountAsBlocking`, `TestBacklogOfAKilledZoneIsPacedAndEndsSoon`, `TestIsolationRequiresTheLossOfBothOtherZones` | They drop silence reports, which keeps their schedule and limits. `TestLeaderThatResumesDeposedWithinItsLeaseGivesNoStaleAnswer` covers the early failover |
| `TestTransferLatencyAfterAFault` | 180 ms instead of 460 ms after a power loss. Two cases keep the earlier limit for the earlier path |
| `TestPlacementSettlesAfterRepeatedJoinsAndFaults` | An expected failure of one seed, which no longer runs the same schedule. A test of the planner's model replaces it. Seed 32000028 passed when run again |
| Eight other expected failures, of copies, read bursts, relays, uploads, exhausted logs and released locks | Regular tests with the same limits, except that of uploads above |
| `TestDeferredReadNeedsTheLeaseWhenItResumes`, `TestShedScanEndsItsPageEarly`, and the tests of shed reads | Replaced by `TestPausedReadNeedsTheLeaseWhenItResumes`, `TestEveryScanOfABurstMakesProgressAndNoRowIsReadTwice`, and tests that permit no refusal |
| The scripts of exhausted logs and scarce disks | They hold the reports of write gates, so that requests still reach the leader. New ones cover the reports |
| `TestConcurrentRoundsLoseNoRowAndRestoreNoClearedOne`, the store's model test | The first merges the metadata alone, as the store does. The second finishes a pending flush before an import, which may flush |
| The tests of exports, the hash table, roles and the directory | New signatures, the role `monitor`, and more cases |
| The tests of the Node.js example | Deleted with the example. The conformance suite has each case: request IDs, exact integers, a lost request or response, and a proxy that sends each call to another node |
| The seeds | Background requests and range merges draw random numbers, so every seed has a new schedule. Two minimum path counts were added |

## `Cluster.Close`

That of `inprocess` signals all nodes before it waits for any, and still returns the error of each. That of `simulation` (589d2079) zeroes the cluster and its hosts after stopping them.
No caller uses one afterwards, and the comparison of the replicas precedes it. Neither hides a failure.

## Runs

Seeds 42200000 to 42200089 passed with invariants at 5e168ea2. Each fuzzer ran for 60 s on two shared cores, and none failed.

| Fuzzer | Inputs |
|---|---|
| `FuzzImport`, `FuzzDecodeBlock`, `FuzzDecodeProgress` | 35,000, 201,000 and 200,000 |
| `FuzzDecodeSegment`, `FuzzDecodeManifest` | 40,000 and 44,000 |
| `FuzzDecodeDirectory`, `FuzzApplyChange` | 260,000 and 277,000 |
| `FuzzDecodeDirectFrames` | 83,000 |
