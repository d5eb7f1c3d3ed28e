# Review of the tests and promises that changed after 98315f1

A model read the changes of all existing tests and harness rules from 98315f1 to 77f4367, and those of the manual. It wrote none of them except 7e30188, below.
`.ci` did not change. Verdicts come from reading, except where a mutant or a run is named. No test was weakened without need, so none was restored.

## One test failed under the race detector

`TestPauseAfterAConfirmationDoesNotExtendTheTimeout` failed 4 of 4 runs with the detector, which CI uses. The race was in the test: `Transact` submitted its deferred
rollback from its own goroutine while the simulation, which is not thread-safe, was running. 7e30188 holds that goroutine back until the simulation has stopped.
The cases with pauses of up to 4 s then passed 48 of 48 runs, and the whole package one. A mutant that creates the ID after the confirmation fails all six late cases.

The other new or edited real-time tests up to 73cdbbf passed 10 plain runs and 4 with the detector, in parallel copies on three cores. Later ones of the client,
the server, the commands and the store passed 4 to 8 runs with the detector. Those counts do not exclude rare failures.

## Weaker, and left so

| Test | Change | Reason |
|---|---|---|
| `TestFlushSurvivesATransientLackOfSpace` | The expected failure was removed. `ENOSPC` in a flush still ends the node | The manual promises that exit, and `failure_test.go` injects the error. The successors check the budgets against reported free space. None repeats the concurrent deletes on a disk that really fills |
| `TestQuarantineLeavesSpaceForTheRebuild` | It allows a transient `is_disk_full`, which was its violation | A full disk triggers the removal. The test now requires a lease, a disk with space and the stored value |
| `TestHandoversSettleAfterTheFaultsEnd` | Removed with its seed, 5051490 | The seed passes even with the fix reverted, so it shows nothing. `TestHandoverDuringAJoinReachesEveryDirectory` fails with that mutant |
| The server tests that send batches on a stream | Each batch has an ID, whose deadline is 5 minutes instead of the default 10 s | Streams require an ID. No assertion changed |
| `TestSteadyPeriodsMatchTheLibrary` | Its reference repeats `adoptCommittedEntry`, so it is no independent check of that rule | `membership_commit_test.go` checks the rule. The reference lost its `commitLimit`, so the bounds of the commit index are stricter |

## As strict or stricter

| Test or check | Change |
|---|---|
| `TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock` | It delays the Prepares, because the coordinator would otherwise raise the slow clock. It still asserts the lag. Its case without clocks fails if `NewerTimestamp` is omitted, or is the scan's arrival |
| `TestMultiplexedCommitWithoutAnIDIsNotExecutedAfterItsTimeout` | It requires `INVALID_ARGUMENT` and an absent key. The case behind a proxy has its own expected failure |
| `TestLeaseholderShedsReadsPastTheBytesOfOneBatch` | It counts the same 12 shed reads as events, because the coordinator now repeats them |
| `TestBurstOfLargeReadsYieldsTheEventLoop` | Its reads set `IsBulk`, so that they are still served and not refused |
| Two tests in `stream_progress_test.go` | They repeat an aborted attempt only if a coordinator was slow or suspected |
| `TestReportsOfANodeThatRespondsLateAreNoLostContact` | Its delay is counted in ticks, and its simulated upload counts as an active call |
| `TestInterruptedCommandDoesNotWaitForItsBlockedOutput` | Renamed, with three more commands |
| The history checker | A read-only commit needs a unique timestamp too |
| `WaitUntilConverged` | It compares the content of the directories, not only their versions |

- **An expected failure became an assertion:** the incoming voter, the record of a scan over long bounds, the entries of a log-only replica, read-only timestamps,
  a stale reservation beside an add, a silent client's new connection, and a small read in a burst of large ones.
- **Only the set-up changed:** new fields, methods and signatures in the fixtures of the client, the router, the leaseholder, the replica, the checkpointer and the row sources.

One new expected failure is loose: `TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint` accepts any error of the open transaction. The runs that were inspected had the intended timeout.

## Promises that became weaker

| Subject | 98315f1 | After it |
|---|---|---|
| A batch without an ID on `Multiplex` or the direct stream | Accepted | `INVALID_ARGUMENT`, so such programs must change |
| A quarantine | Never deleted by the node | That of a replaced log-only store is deleted on a full disk, if all peers are intact |
| Commits without writes beside a full log-only replica | Served | `UNAVAILABLE` after a second limit. A transaction that needs the group for its abort keeps its locks until its deadline |
| An attempt of a batch, and so a cancelled write without contact | At most 10 s | Above 64 KiB, 10 s more per MiB, and all remaining time for a retry |
| `IdleTimeout` of the Go client | Enforced by the node | Enforced by the client, and extended while a write is unanswered |
| A full disk | By free space and write buffers | Also by held locks, or by entries or a state that do not fit |
| Large appends on a small disk | No stated limit | A follower drops them, and a leaseholder postpones them |
| Large checkpoints on a small disk | No stated wait | Wait for space or for a merge |
| A write whose group briefly needs its only full disk | No stated wait | Postponed for up to 3 s, and then refused |
| A burst of `Get`s above 32 KiB | No rate limit | 16 MiB and then 32 MiB/s per loop. The others queue, and fail with `OVERLOADED` after half of their time |
| A commit with adds beside a lagging clock | No extra round trip | One |
| A transaction's read behind later locks | No stated second wait | May wait once more |
| The ranges that a record lists | All | Above 256 KiB, it omits those with only shared locks |
| The first transaction on a new connection | Its writes lock at once | Only at the commit, for 5 minutes after a silent client's abort with the same record key |
| Distance as the explanation of a slow node | Any round trip | Up to 330 ms |
| `node abandon` beside `only_copy` | No further flag | Needs `--accept-unavailable-groups` |
| `status` and `inspect` through a load balancer alone | No stated limit | `status` lists only unreachable nodes, and `inspect` fails |

New known issues are missing rows and wrong routes from earlier builds, the order of two adds, the first transfer to an exhausted log, a voter without space for its locks,
a disk with less than 4 MiB free, a repair beside two damaged tables, refused debits in a failover, two faults behind HTTP/2 proxies, and a transaction behind a slow upload.

## The manual

Each row of the README's known issues has an `ExpectFailure` call with its title, and each call has its row. All test names in the README and `docs/` exist.

## From 77f4367 to d88907a

These changes were read only in part. 39eb564 undid the append budget and removed its tests, so "Large deletes can end a node with a small full disk" is a known issue again.
`TestFlushSurvivesATransientLackOfSpace` is back, unchanged. The rows above about a full disk, large appends and large checkpoints no longer apply.
A full disk now keeps only one spare log segment. Further known issues are a quarantine that must stay, and bursts of large scans.

## From 0789439 to e15dd03

Another model read every changed test, `.ci/run` and the manual. It wrote only the four changes under "Changed by the review". No test was removed.
Verdicts come from reading, except where a mutant or a run is named. It did not run the manual's procedures.

| Test or check | Change | Verdict |
|---|---|---|
| Thirty tests of the client | Virtual time, with the same timeouts and assertions | As strict in time. **Weaker** in transport, because their sockets are in memory |
| `TestPromptResponseBeforeASilentStreamIsNotLate` | One dial instead of up to ten | Stricter |
| `TestUploadOfAStepIsNotIdleTime` | None, but its node has an idle timeout again | **Weaker**: a retry can pass it. `TestOnlyASlowFramePostponesTheIdleTimeout` covers the first attempt, without sockets |
| `TestSilentClientLosesItsReservationsAndCanTakeThemAgain` | It also repeats beside a slow node | **Slightly weaker**: an unrelated slow node can excuse a rare bug. One whole attempt must pass |
| `TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock` | A put, and an add whose response is held | As strict. Both cases without clocks fail if `NewerTimestamp` is zero, or is the scan's arrival |
| `TestRollbackOvertakesAnUpload` | The maximum `IdleTimeout` | As strict, because only the rollback can release the lock |
| Two tests of disk moves | Waits in the set-up | As strict |
| The order of adds after a delay, and the locks of a cut-off open transaction | Expected failures became assertions | Stricter. Five tests of adds fail without the commit wait |
| `TestHeldResponseDelaysNoResolutionAndPrecedesLaterSteps` | A clock step holds the response, instead of the add's age | As strict |
| `TestAcknowledgedOutputIsProgressWithoutAnotherWrite` | New, and an expected failure since its fix was undone | The bug is open |
| `checkCommitBehindDownload` | It checks the coordinator's zone instead of its node | As strict, because its earlier callers have one node in that zone |
| `.ci/run` | `GORACE` sets two options for shadow memory | As strict. It skips no further test and suppresses no report |

Two new expected failures show a cause and not its effect. `TestOutputAloneIsNoHeartbeat` calls one predicate, and the test in the table samples one counter.
`TestRollbackThatReachesOnlyOtherNodesBacksOff` covers the download of its known issue, but not the upload.

### Changed by the review

- No test of the client failed without the last sleep of `waitForOutcome`, which delays an ambiguous result until the commit's deadline. `TestCloseMakesACommitAmbiguousOnlyPastTheDeadlineOfItsID` (001317f) does.
- The two tests of `inspect` behind a load balancer failed 4 times in 10 stalls of 3.2 s. Since aeb6b8f they repeat an inspection that took 500 ms, and failed in none of 10.
  A mutant that keeps the isolated backend still fails.
- `TestSilentClientLosesItsReservationsAndCanTakeThemAgain` [used up its attempts](../bugs/testing/reservation-test-fails-after-a-lease-move.md) in one run. Each attempt now has another coordinator, with the same assertions.
- With its node forced to be slow, `TestRollbackOvertakesAnUpload` waited for the whole upload in 2 of 2 runs, because the client opens no second connection to such a node.
  The tests of slow uploads now choose a node that is not slow, and passed the one of 8 runs that had the same condition. That limit of the client is in the README, and has no test of its own.
  A node that becomes slow during such a test, and stays so for over a minute, can still fail it.

### Repeated runs

These other runs used two busy cores, and none failed. These counts do not exclude rare failures.

| Tests | Without the race detector | With it |
|---|---|---|
| 40 tests of the client in virtual time | Over 450 each | Over 20 each |
| The four new tests of the frontend | 300 | 150 |
| The changed tests of the server, and two others of slow uploads, at c2b384c | Not run | 10 |

### Promises that became weaker

| Subject | 0789439 | After it |
|---|---|---|
| A commit with adds | One more round trip if its stamps showed a lag | A commit wait, or a request of up to 1 s |
| `GetOutcome` of a commit | No further request | One or two, for up to 1 s |
| An open transaction with locks whose coordinator is cut off from a group | Outlasted up to 1.8 s | Aborts within 1 s, and its retries at once |
| A response that takes over `IdleTimeout` behind a proxy | Not idle time | Aborts the first attempt, whose retry may lack the time. On 98315f1 it aborted every attempt |
| An overdue Go commit behind a large response | Waited for its response | Asks another node, so a false condition can be reported as `ErrUnavailable` |
| A log-only node | Ready | Not ready |
| One differing zone after an upgrade | Repaired by emptying it, which could lose the only copy | Repaired with writes, and the application decides about absent keys |

The README has ten more known issues and lost one, which was fixed. Each of its 42 rows has an `ExpectFailure` call with its title, and each call has its row.
The links and test names in the README and `docs/` resolve.
