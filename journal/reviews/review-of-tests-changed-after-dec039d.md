# Review of the tests and promises that changed after dec039d

A model that wrote none of the changes read the removed lines of all tests, checkers, models and CI steps from dec039d to 0f2ead7, and
the changes of the manual. Verdicts come from reading, except where a count of runs is given. New tests were not reviewed.

## Weaker without need, and restored

| Test | Loss | Runs after the restoration, on busy cores |
|---|---|---|
| `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` | Its fill fell from 87.5% to 78% after it had failed 1 of 23 runs. The test was not wrong. The same commit changed the product, and the lower fill avoided that change | 335 of 335 pass: 120 plain, 200 with invariants, 15 under the race detector |
| `TestOverdueCommitIsAmbiguousOnlyWithoutContact` | The check that a silent cluster or an overdue commit leaves the connection open | 13 of 13, 8 under the race detector |
| `TestMergeOfADamagedTableNamesItAndLosesNoRow` | It hid the parity file, and so left out the usual case, in which the merge repairs the table. It has both cases | 5 of 5 |

The full-disk test has three full disks where it had one, so it does not show that deletes free a single exhausted disk. That worked in dec039d.
It is a regression, which the expected failure `TestDeletesReachAnExhaustedFollowerThatIsFarBehind` shows.

## Weaker, and left so

| Test or check | Change | Reason |
|---|---|---|
| The simulation's limit for a response to a batch or step | 62 s past the timeout, from 2 s | Nodes wait for an outcome while they have contact. Random commits with contact still have 2 s. Seeds 1 to 256 pass with 2 s for steps that do not commit, but `rejectStep` may delay those by design, so that limit could fail a correct run |
| `TestMultiplexShedsReadsThatTheClientDoesNotReceive` | Repeats its set-up if no response was shed | It waits on a counter that leaseholders also raise. A node that never sheds still fails, but one that sheds only sometimes passes. [The cause was not traced](../bugs/transactions/busy-leaseholder-reported-as-unavailable.md) |
| `TestDuplicateTakesOneRoundAndADeclineTwo` | One more round trip for a decline | The lease query of its confirming read |
| `TestAbortThatQueuesPastItsDeadlineIsAmbiguousOnlyWithoutContact` | Ambiguity within 2 s past the timeout, from 0.6 s | The old cases required ambiguity despite contact |
| `TestCommitAboveTheLockLimitSendsNothing` | A unit test replaces a script | The script reached the limit only through a bug. The sum over several steps and the stored outcome are not checked |
| `.ci/run` | Timeouts of 30 and 40 minutes, from 10 and 20 | They bound whole packages. It also runs 224 more seeds |

## As strict or stricter

- **The old test asserted a bug:** one voter's veto on a full disk or a backlog, ambiguity after a cancellation or a known loss of a majority, and commits of unnumbered steps.
- **The mechanism is gone, and its successor is tested:** the run number, and the end marker's timer.
- **Stricter:** the rules for ambiguity in `chaos` and the simulation, availability over whole runs, bit errors, disk moves, and the
  [restored floors](../testing/checks-that-enforced-too-little.md). `--busy-machine` omits only checks that dec039d did not have.
- **Only the set-up changed:** step numbers, frame headers, the lock table's signatures, the sum backlog, the read budget, and the wait for a replacement before a handover.
  New faults and scans for update change what each simulation seed does.

## Promises that became weaker

| Subject | dec039d | After it |
|---|---|---|
| Deletes on a full disk | Free its space | Not on an exhausted node that is far behind, or whose groups accept puts |
| Smallest disk on which the reserve prevents an exit | 128 MiB | 256 MiB |
| Cancelling a sent commit | Returns at once | Waits for the outcome, or until the transaction's deadline. `Close` waits up to 2 s, and the CLI up to 10 s after a signal |
| Return of a sent commit past its deadline | Within 2 s; 1.5 s at a node | Within a minute |
| A killed or cleanly stopped node counts at once | With `/dev/shm` or `log/STOPPED` | Not without its run record, nor after a reboot at another address |
| Locks of a vanished client | Released within 1 s | A silent client without heartbeats keeps them until its idle timeout. The product did so before |
| A paused Go client's open transaction | Lasts 5 s | 800 ms |
| Adds beside an undecidable or open add | Continue | Up to a memory limit. A transaction cannot overwrite its own add after 131,040 later ones |
| Long lock queues; a staged commit that blocks a read | Wait | May fail with `OVERLOADED` or a conflict |
| A log-only replica beside a lagging voter | Writes continue, on one disk | Refused after at most 64 MiB, despite a live majority |
| Garbage collection and `placement show` | Need no system group | Wait for its majority |
| A fresh read; a commit without operations | No round trip between replicas | One |
| Unnumbered steps; another scan's page token in a transaction | Accepted | Cannot write or commit; refused |
| A scan page with a token | No stated exception | May be empty |
| Slow clients | Limits per stream | Also per node, which close connections |
| `--paused` | Spares repair and decommissioning | Also running copies and moves off exhausted disks |
| Decommissioning a dead node | Refused beside a replica that is behind | Permitted |
| Store memory per table | 32 KiB | 64 KiB |

## Corrections of the manual

They concern an interrupted CLI write, the round trips of a decline, the repair of tables in `security.md`, the budget of unanswered requests, the delay by one slow disk,
the causes of `OVERLOADED`, the direction of the copy rate, the times that scale with `SilenceTimeout`, and the lease model, which does not cover lease queries.
All links and all test names in the manual resolve. Older journal entries keep the names of tests that were since renamed or removed.

# Second review: 722bee4 to ff92ee5

Another model that wrote none of the changes read them. It ran only the full-disk test, on four busy cores, without invariants or the race detector.

## The floor in `quotaFS` is weaker, and hides a regression

| Variant of `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` | Runs that pass |
|---|---|
| At least 5/32 free, as changed | 13 of 13 |
| At least 1/8 free | 98 of 98 |
| No floor | 1 of 19 |
| No floor, and a quota that does not shrink after the puts, as in dec039d | 10 of 18 |

The old test was only partly wrong. Its shrinking quota made disks critical, and those refuse deletes by design. But the last variant failed in exactly the
8 runs in which the nodes accepted at least 53 of the 56 puts. So accepted puts alone can make three disks critical, after which deletes are refused.
That was seen on the test's 16 MiB quota. Real disks, and those of at least 256 MiB, were not tried. This review added no expected failure for it.

"Over half of the reserve" was not the test's precondition: the first review had removed it with the lower fill, and 5/32 brought it back. The floor is
1/8 instead, the lowest that is never critical. A disk at that floor is always exhausted.

## Other verdicts

| Test | As strict | Was the old one wrong |
|---|---|---|
| `abandonDeadNodes` and six abandonment tests | Their assertions are | Yes. They called one node, and the command calls all running ones. A waiting voter that misses the command needs another, which is a recorded cost |
| `TestLostDirectoryChangeDoesNotReplaceALaterOne` | No. It is an expected failure, and has lost its final `healFaults` | No. Its fix was reverted, and the bug is a known issue |
| `TestNodeWithALostJoinInItsDirectoryFollowsTheSystemGroup` | It demands more, but as an expected failure either violation satisfies it, so it does not guard the setting | It omitted the member count |
| `TestHandoverOfManyHeldDeltasIsWithdrawnBeforeItsFreeze` | Stricter | Yes. It relied on the immediate withdrawal |
| `TestWriterWaitsForAStoreWithASlowFlushAndBlocksNoEventLoop` | For stalls, yes. It requires a delay only beside two stalled nodes, so the case of one node no longer proves that it had a backlog | Yes. One slow follower must delay no write |
| `TestTextKeysSpreadOverAllNodesUnderLoad` | Above two cores, yes. On two, a closed loop slows down during a stall that a fixed rate would expose | Plausibly: refusals on saturated cores are correct. Its measurements were not repeated |
| `Host.FixedSyncDelay`, and the new cases of `TestDiskPressureCountsUnflushedBytes` | Yes. They only add, and change no seed | No |
