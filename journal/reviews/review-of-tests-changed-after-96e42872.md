# Review of the tests and promises that changed after 96e42872

A model read the changes of all existing tests, harness rules, `.ci` and the guarantees from 96e42872 to 7b212beb. It wrote none of them.
One test file was deleted and 31 were changed. No fixture changed, and no test is newly skipped. Verdicts come from reading, except where a run is named.
**No test became weaker.** The history checker lost no check, and no simulation lost a fault or a minimum path count.

## Weaker promises and checks

| Subject | Change | Reason |
|---|---|---|
| The time of a failover | **The promise changed.** It takes up to 1 s more while two zones are short of CPU or disk time | [Congestion is no failure](../replication/congestion-is-no-failure.md). No test's limit was raised for it |
| The position of a feed | Every cluster refuses an integer that is neither one of its timestamps nor a converted time | The manual named only those two forms |
| The comparison of an inherited add's base with the store | This invariant came with the use of that base, and was removed after 152 seeds | It made the test's build read a table. Only the answers now check the base |

## Replaced

| Test | Replacement | Check |
|---|---|---|
| `TestForwardedCommitIsDefiniteWhileItsCoordinatorIsReachable`, an expected failure of one seed | Two scripts, `TestForwardedCommitIsDefiniteIf...`, and one that bounds the wait if no response can follow | With the fix reverted, both fail with `AMBIGUOUS`. The third passes either way, as it should |
| `TestScanOfAllKeysEndsWithinASecond`, an expected failure of one seed | `TestScanReadsSmallRangesInParallelIfItsWindowExceedsTheLane`, and scripts in `bulk_work_test.go` | With the fix reverted, the first takes 359 round trips against a limit of 35. The random simulation keeps its limit |
| `TestRestoredClusterRefusesALaterPositionOfItsSource`, an expected failure | A regular test of snapshots, commits and progress events, in both directions | Stricter. What 12 bits cannot tell apart has a new expected failure |

## As strict, or stricter

| Test | Change |
|---|---|
| The benchmark's audit | An expired audit is a violation instead of an error that ends the run. The run fails either way |
| The production scenario | It restores the backup also after a failed standby, and reports both errors |
| The benchmark's statements | They also check the order of their keys |
| The benchmark's unary client | It reports a full queue as an overload instead of retrying. Its figures under overload are not comparable with earlier ones |
| The benchmark's heap, and `BenchmarkContinuousBackup` | Bulk readers get more heap, and commands stay off the loops' cores. No check changed, but these latencies are not comparable with earlier ones either |
| The simulated restores | 30% of them also have an upgrade |
| `TestPushCountIsIndependentOfTheBacklog`, `TestSpanSetContainsExactlyTheKeysOfItsSpans`, `TestEntriesAreCompressedWithinLimits` | One more limit, comparison or case |
| `TestUnreadResponsesAreBoundedAcrossCalls`, and the tests of request, upload and lock budgets | The same limits, now passed as the unscaled budget |
| `FuzzDecodeSegment`, `FuzzCompressedBlock` | The same inputs through the shared compressor |
| The leaseholder's fixture | Successive terms share one router and the loop's slabs, as in a node |
| Tests that read the manual | Only its paths changed |
| `TestSnapshotSucceedsAfterItsRetryDelayHasExceededTheHistoryRetention` | New. With the fix reverted, it had not finished after 60 s |
