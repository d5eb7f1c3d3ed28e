# Review of the tests that changed after 3e7553f

A model that wrote none of these changes read them up to ee0b28d. A mutant is a build of the product with one deliberate defect.

## Changed tests

| Test | Was the old test wrong? | Verdict on the new one |
|---|---|---|
| `TestUnreadInputKeepsNoTransactionOfASilentClientOpen` | Partly: its burst also met the defect below | Stricter about the abort's cause. Both cases fail if all unread input counts, and if arriving input does not |
| `TestMultiplexShedsReadsThatTheClientDoesNotReceive` | Yes, it counted another budget's rejections | A passing attempt is stricter. It fails at half the stream's limit, without that limit, and without any shedding |
| `TestStepsBehindALockWaitAbortOnlyTheExcessTransactions` | Yes, recovery may abort a slow coordinator's transaction | A passing attempt is as strict. It fails without the limit, and without the abort |
| `TestRunQueueOfABusyProcessIsNoSilence` | Yes | As strict. It failed in 14 of 14 runs if the monitor does not yield |
| `TestOverdueCommitIsAmbiguousOnlyWithoutContact` | Yes, its fault could miss the coordinator | As strict. It fails if a stall releases no overdue commit |
| `TestLeaseholderShedsReadsPastTheBytesOfOneBatch`, `TestShedScanEndsItsPageEarly` | No, the product now defers those reads | Both fail without shedding, but no longer run at the default piece size. The new test at the default fails without deferral. The old failure showed that a burst is no longer shed, which is now a known issue |
| `TestLargestTransactionIsWrittenAndRead` | Only with the race detector | Weaker with the detector, and unchanged without it. CI runs both. No mutant |
| `TestUnreadableFileOnAWorkingDiskCountsAsDamaged` | No, its fix was undone | An expected failure with a known issue. It lost the case of `INVENTORY`. No mutant |
| `requireReplacement`, `TestTwoNodesThatLostATableAreReplacedInTurn` | Yes, they stopped a peer before the cluster was healthy | The assertions are unchanged. No mutant |
| `TestInterruptedExportReleasesItsHistoryHold` | Yes, under `nohup` | The assertions are unchanged. No mutant |

The other changes move code, restore the quota of the full-disk test, require a second ping for a confirmation, or turn an expected failure into an assertion.
A test that repeats attempts can miss a defect that causes the tolerated error only sometimes.

## Elections after a burst of large reads

Those were no artefact of the race detector. Three node processes and a client shared three cores, in six bursts of 100 or 600 gets of 1 MiB per build.
The machine's other load was not controlled.

| Build | Bursts with an election | Bursts with a slow node and lease transfers |
|---|---|---|
| eceefc4 | 3 | 6 |
| cf22df1, which [defers reads](../bugs/clients/burst-of-large-reads-delays-pings.md) | 0 | 0 |

## Failures on contended cores

The new real-time tests ran repeatedly, with and without the detector, in up to 18 processes on four cores. Some processes were also stopped for 1.2 or 1.5 s every few seconds.
The reviewing model wrote the following changes, and no second model has checked them.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `TestSilentClientCommitsItsRetryOnAnotherNode` | The first attempt committed in 3 of 9 runs with stops | `waitForLocks` took a group without a leaseholder for one without locks | It also requires all leases. 61 of 61 runs passed, and a mutant without the retry's priority fails |
| `TestLargeRequestKeepsNoTransactionOnASilentNode` | A timeout in 1 of 35 runs with stops | The client counts ticks, and the test elapsed time | The same timeout, in ticks. 55 of 55 runs passed, and a mutant without the failover fails |
| `TestStreamReadsTheCommitThatItsOtherRequestsWaitFor`, `TestMissingHeartbeatsRollBackOnlyTheTransactionsThatAnnouncedThem` | Both failed in one run | Recovery aborts a slow coordinator's transaction if others wait. A build with one permanently slow node reproduces that | Only that abort repeats the attempt, on the next node. The second test fails if silence aborts all transactions or none |
| `TestSilentClientLosesItsReservationsAndCanTakeThemAgain` | Failed only on that build | A slow coordinator's transaction loses its reservation | The attempt is repeated on the next node |

On that build, `TestMeasureConsensusReturnsTheRequestedSamples` also fails, because its node has no lease for two minutes. It is unchanged.

## b303131

Another model, which did not write the change, read it and ran no mutant. The reference of `TestSteadyPeriodsMatchTheLibrary` caps the commit index for an outgoing voter, as the replica
now does. All other messages are compared as before. The reference takes the cap from the replica, so this test does not check its value.

## The reviewer's own changes

A further model read these and ran nothing.

| Commit | Verdict |
|---|---|
| 4c5c7ed, 0b235bf | As strict |
| 178d3f4 | Weaker. It repeats an attempt after any abort by recovery, and should do so only if the coordinator was slow. It stayed, because both tests had failed on busy cores. They now repeat only if the coordinator was slow or suspected |
| e0ea5b6 | Weaker, and undone. It repeated any attempt without a reservation, although the test had failed only with a node that was forced to be slow |
