# Review of the tests and promises that changed after ffcd78c

A model read the changes of all existing tests, harness rules, `.ci` and `docs/reference/guarantees.md` from ffcd78c to 2941d52. It wrote only those under "Changed by the review".
Verdicts come from reading, except where a run is named. The history checker lost no check, and no simulation lost a fault or a minimum path count.

## Changed by the review

| Test | Finding | Change |
|---|---|---|
| `TestInspectionLeavesAnIsolatedBackend` | **Deleted with the behavior that it tested.** Relayed calls stayed on a backend that became isolated after its selection, so `inspect` reported `unavailable` | Restored for relayed calls, and it also requires the lock. It failed until `InspectTransaction` repeated through another backend |
| `TestUploadOfAStepIsNotIdleTime` | A retry could pass it, and `TestOnlyASlowFramePostponesTheIdleTimeout`, which covered the first attempt, was deleted | It requires one attempt. Its idle timeout is 3 s and its upload 5 s, instead of 1 s and 2.6 s, so that a short stall causes no retry |
| The admin client's tests in virtual time | Their listeners had host names, which `StartTimeout` passed to the system's resolver. With `-count 3`, the second lookup ended the process: "send on synctest channel from outside bubble" | The listeners have loopback addresses |

## Weaker, and left so

| Test | Change | Reason |
|---|---|---|
| All tests on `servertest` clusters | The blocking limit is an hour, unless a test asks for it | A stall of the machine would abort their lock holders, which no limit did before. Five server tests, the hazard scripts, the seeds and the real processes run with the limit |
| The shared cluster of the server's tests, and some of the client's and the commands' | `ToleratesStalls`: no node counts as slow or suspected | These tests inject no fault. It replaced their retry loops, so each now has one attempt. Floods no longer share a cluster with other tests |
| Tests that call `StopNode` or send SIGTERM | The node now transfers its leases first, so they no longer cause an election | Required by the handover. Kills in the simulation and in `endtoend` cause elections |
| Scripts that kill or stop a process | Its outage lasts about 50 ms instead of 400 ms | Required by the failover on refusals. `crashHosts` is a power loss, and so unchanged. `TestBacklogOfAKilledZoneIsPacedAndEndsSoon` keeps its backlog with `OmitsRefusals` |
| The hazard scripts | They run without a batch interval, since frames do not queue in virtual time | Four of five seeds fix one of 0.25 to 8 ms |
| The simulation's rule for ambiguous commits | A forwarded commit is also excused by a fault of its ID's node or their link, or by a receiver that is starting | Such a commit was refused before. The rule for all others is the same |
| The simulation's rule for error reasons | It accepts `LIMIT_EXCEEDED` for `max_blocking_time_milliseconds` | Only that limit, which is new |
| Four scripts with `beginLongTransaction` | Their holder has the highest blocking limit | Same timing and assertions. A first attempt would now be aborted |
| `TestRollbackOvertakesADownload`, `TestRollbackOvertakesAnUpload` | The first is deleted. The second requires that a waiter gets the lock | The second connection for rollbacks is gone, and the blocking limit bounds the waiter. Without a waiter, the lock stays until the transfer ends |
| The tests of pings, silence and deferred locks in `server` and `frontend` | Deleted with their code | `blocking_limit_test.go` in `server` and `hazards` has a paused, a slow and a silent client on each kind of stream, and retries on other nodes |
| `TestOnlyALaterPingConfirmsACall`, `TestPauseAfterAConfirmationDoesNotExtendTheTimeout` | Deleted with the commits without an ID | An ID's deadline precedes the request. `TestRequestInAPausedCoordinatorNeverCommitsAfterItsDeadline` covers the pause |
| `TestReleaseOfReservationsHasNoEffectAfterAPrepare` | Deleted with its message | Only silent clients caused it |
| Six tests of the pacing meters | Deleted with those meters | `controller_test.go` tests their replacement. None was a fault test |
| `TestAddResultEqualsEnumerationOfAllOutcomes` | Its reference lets an add wait if the outcomes lie on both sides of its bounds | Possible only with a maximum, and a wait is no wrong answer. It has more rounds, and 128 bits |
| `TestBackupRejectsADirectoryThatItCannotFinish` | It lost the case of a locked directory | A lease replaced the lock. `TestSecondWriterIsRefusedOrReplacesAPausedOne` covers it |
| The final check of `bench` | It accepts a missing row that may have expired | Only with `--expire-after` |

## As strict or stricter

| Test or check | Change |
|---|---|
| The history checker | It also checks the feed, deletions, returned balances, the balance of a decline, and the timestamp of a failed condition |
| The seeds | They add shutdowns, false refusals, upgrades, settings, cancellations, duplicates, wide adds, expiry, feed consumers, verification and middle tiers. Each seed therefore runs differently |
| `TestTransferLatencyAfterAFault`, `BenchmarkFaults` | 70 ms and 250 ms after a kill, instead of 460 ms and 1 s. More faults |
| `TestOlderOfTwoConcurrentCopiesCommitsInOneRound`, `TestDuplicateTakesOneRoundAndADeclineTwo` | Lower bounds |
| `TestHeldResponseDelaysNoResolutionAndPrecedesLaterSteps` | Another clock step and timeout, so that the response is still held. It waits for the clock request, and so cannot pass without one |
| `TestUnlistedWriteIsPresentWhenFirstReadPastRetention` | A shorter pause, because an old add is now sent again and listed |
| `TestLeaseConfirmationOfAnEarlierQueryReleasesNoRead` | It reads in the leader's zone, where the lease query remains |
| `TestDeliveryAfterADefiniteErrorDoesNotCommit`, `TestIDWithAnotherRecordKeyDoesNotShareARejection` | Another node now forwards the batch, so they cause its rejection in other ways |
| `TestTransactionIDOfAnotherNodeIsUnavailable` | Replaced by the tests of forwarding |
| `TestExcessAddsThatWaitOnABoundAreRefusedEarly` | Its successor requires no refusal. `TestQueueBehindAnUndecidedDebitRefusesOnlyTheExcessAddsThatDependOnIt` has the limit |
| `TestDebitWaitsForAnOpenAddOnlyIfThatDecidesItsCondition` | Its pending adds are open. `bounded_add_test.go` has staged ones |
| `TestConfirmingReadsCountAgainstTheBudgetOfTheirCoordinator` | One other key, because the rejected one is not read again |
| Three floods in `server` | One attempt instead of a retry loop |
| `TestVerifyNamesTheFaultInBoundedMemory`, `FuzzManifest`, `TestEarlierBackupsRestore` | More cases, for checksums, file numbers and parts |
| `TestBloomFiltersServeReadsOfAbsentKeys` | It counts block accesses, because Pebble no longer reads the filters |
| `FuzzParseInteger` | Moved with its function, as `FuzzParseText` |
| The models | More rules and configurations. The large counter model has no declines, as before |

- **An expected failure became an assertion:** debits of a nearly empty account in a failover, retries that starve a healthy key, a missing row and a wrong route
  from earlier builds, a proxied commit without an ID, and `inspect` through a load balancer. A declined batch in a handover remains one only for a value above 1 KiB.
- **Six expected failures of silent clients and slow transfers were deleted** with their known issues. The blocking limit bounds what they do to other requests.
- **Only the set-up changed** in the other tests: commit IDs, 128-bit types, object stores, and new fields and signatures.

## `.ci/run`

`cirunner` and the scripts in `.ci/checks` and `.ci/tests` keep every check of ffcd78c, with the same flags, seeds, `GORACE` and skipped tests.
The invariants and the race detector cover more packages. New are the lint of the API and the Node.js example, and SeaweedFS. A listed test without a result fails the run.

Each package is now split among up to 32 processes, so **CI no longer runs a package's tests in one process,** as the README's command does. That hid the crash in the first table.

## Promises that became weaker

| Subject | ffcd78c | After it |
|---|---|---|
| A commit without an ID | Accepted by `CommitBatch` and `Transact` | `INVALID_ARGUMENT` |
| A batch with another node's ID | A definite error | Forwarded, and ambiguous if either node or their link fails |
| The locks of a silent client | Released within 1 s, if the node could ping it | Released within 1 s of a waiter, and otherwise at its idle timeout. A retry blocks for up to `max-blocking-time` |
| A slow, live transaction | Kept its locks until its deadline | Aborted after it has blocked a request for 800 ms, and on retries for up to `max-blocking-time` |
| A rollback behind a slow transfer | Used a second connection | Waits for the transfer |
| Cluster time after a failover | A step of up to 50 ms | A step of up to 450 ms, and a lead of up to 2.5 s |

Each `ExpectFailure` title has its row in the README, and the tests that `docs/reference/guarantees.md` names exist.

## From 2941d52 to fe55ad3

| Test or promise | Change | Verdict |
|---|---|---|
| `TestExpiryServiceEnforcesItsLimits` | It also refuses a span deletion without a past timestamp | Stricter |
| The example ledger's statements | Built from the change feed. The check recomputes each running balance | Stricter |
| `TestRestoredLedgerHasTheSameStatement` | The backup lacks one line, which the restored ledger must rebuild | Stricter |
| `TestStatementMergesEntriesWithoutAnOrder` | Deleted | **Weaker**, and no fault test. The example no longer supports statements from a version 1 backup, as its README says |
| The cutoff of `delete-span` | A moment during the call, instead of its start | A weaker promise, for a command that is new since ffcd78c |

## The protocol changes

The review also read these changes for lost data and wrong answers. It wrote no new script, because no suspicion of either outlasted the reading. 200 new seeds from 26000000 passed at 0b188d0.

| Change | Suspicion | What excludes it |
|---|---|---|
| Revocation of a duplicate | A recovery commits a revoked record, or learns of its lock | Only the response to its `Decide` counts, and that follows the revocation in the log. A `Query` closes the participant or waits |
| | A write passes a revoked lock and reports a condition that a lost revocation makes wrong | A rejection carries a version only with a fence, which commits after the revocation. A decline blocks as a read does |
| Fresh reads | A report of one group confirms a result of another | A moved read ends its call, and the report with it |
| | A result or bound lacks its witness | Each result with values comes from one constructor. Scans and clock reads keep the lease query |
| Refused connections | An answer relies on the rest of a promise | Frozen clocks had already required a confirmed term or a ceiling for each |
| SIGTERM, the blocking limit | | They only start lease transfers, and aborts of open transactions |
| Expiry and `delete-span` | A row is rewritten between the search and its deletion | The new version is a lock, a delta or in the active buffer. Any flush repeats the search |
| Runs of deleted keys | A preloaded scan omits the newest deletion | It replays the cursor's moves below the code that records it |
| Tiers | A dropped deletion exposes a version in another tier | The filter looks it up in all other tiers, and concurrent merges have disjoint keys |
| The saved key filter | A crash or a rewritten key log hides keys | The file has all hashes below its sequence, whose numbers are never reused |
| Backup parts | A paused writer deletes its successor's files | Files are deleted only after the part is recorded, by that record |
| Restore parts | An abandoned restore leaves finished parts for the next one | Closing the cluster resets them |

One finding remained: the log's retirement counted rounds from the start of the process, so each restart postponed the erasure of a deleted value. 2022a55 derives it from cluster time.
A node that is down at that moment still waits for the next cycle, as `docs/guide/expiry.md` says.

Not read: the merge policy's rates, the paged table filters, the 128-bit arithmetic, and the change feed's merger.
