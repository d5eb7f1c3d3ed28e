# Review of the tests and promises that changed after 0ed3f11

A model that wrote none of the changes read the changes of all existing tests and harness rules from 0ed3f11 to e9828bd, and those of the
manual. `.ci` did not change. Verdicts come from reading, except where a count of runs is given. Those ran on two busy cores with invariants,
without the race detector. New tests were reviewed only where they replace an old one, and in some cases after a later change.

## Weaker without need, and restored

| Test | Loss | Runs after the restoration |
|---|---|---|
| `TestContendedBatchBesideHandoversFinishesWithinASecond` | It was removed with its known issue. Its successor checks the cause, but not the seed that showed the delay | 2 of 2, with that seed |
| `TestLostDirectoryChangeDoesNotReplaceALaterOne` | It accepted any error for the first change, and still lacked its final `healFaults`. It accepts only `ErrSystemGroupUnavailable` | 19 of 19 seeds |
| `abandonBesideRolledBackNode` | It also called node 4 after half of all seeds had failed. The test was not wrong: it showed a bug, which 7ba4c92 fixed. The call is removed | 20 of 20 seeds |
| `TestDeletesDoNotReachACriticalDisk` | At 32 MiB free instead of 205 MiB its disks are depleted, so no script had a critical disk. `TestCriticalDisksPostponeDeletesAndThenRefuseThem` has two | 19 of 19 seeds |

## The full-disk test has a larger quota, and hides refused deletes

`TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` lost its floor of 1/8 free space, which is stricter. But its quota shrinks to 4/3 of the stored values instead of 8/7.

| Quota after the puts, without a floor | Runs that pass, before cc153ea |
|---|---|
| 4/3 of the values, at most 16 MiB | 10 of 11 |
| Unchanged, as in dec039d | 10 of 11 |
| 8/7 of the values, as in 0ed3f11 | 0 of 11 |

With 8/7, a delete of one key gets `DISK_FULL`. In one run, puts were instead still refused after two minutes beside one full disk, which was not traced.
The other two variants refused a delete in 2 of the 3 runs in which the nodes accepted all 56 puts. So accepted puts alone could make a 16 MiB disk refuse deletes.
A later change removed the cap of 16 MiB, so the test enlarges the disk in exactly such runs. That is weaker, and the capped test was not wrong.
cc153ea checks the disk sooner, but no variant was measured after it.

The old quota was not restored, because it failed. The known issue "Deletes are refused below a quarter of the disk reserve" is narrower rather than gone: two critical or depleted
disks still refuse deletes. `storage.md` says so, but no expected failure shows it.

The test now has the floor and the quota of 0ed3f11 again, and passed 36 of 36 runs without a change of the product: 29 plain, 5 with invariants and 2 under the race detector.
Its floor keeps the disks from becoming critical, so deletes on critical disks remain refused. The variant with 4/3 and no floor is `TestDeletesRecoverADiskWithoutAFreeSpaceFloor`,
which passed 12 of 12. It still lacks the cap of 16 MiB.

## Weaker, and left so

| Test or check | Change | Reason |
|---|---|---|
| The simulation's operator | 10 s after an abandonment, it also abandons dead nodes that the directory awaits | That wait is the cost of a fix. Such runs get 10 s more to finish, and a needless wait passes. `TestAbandonmentBesideAServingSystemGroupWaitsForNoNode` covers one case |
| The tests of lost directory changes, joins and handovers | The survivors' changes may be refused while informed nodes are down | The same fix. Acknowledged changes must persist |
| `TestOriginalIsRejectedAfterAnAbandonmentThatAcceptedItsCopy` | An unready node and an unavailable group, instead of a quarantine | The quarantine cost the majority. The test does not show the recovery. A later quarantine is checked only for a rolled-back node |
| `TestIncompleteMessagesAreBoundedAcrossConnections` | `Multiplex` instead of `Get` | Unary uploads are refused singly. Their test has one connection, so it does not show a limit across connections |
| `TestTransactionThatBeginsDuringADrainDoesNotKeepTheConnection` | Removed | Such a transaction must survive. The successor covers only one that began before the drain |
| `TestFirstCommitAfterAllReplicasFallSilentLocksNoHealthyKey` | Each case starts with a commit, so none has a coordinator that never called the group | Otherwise stricter: six cases, 1.5 s instead of 3 s, and a definite error |
| `TestRetryOfAShardedScanLocksEveryShard`, added after 0ed3f11 | 5 attempts, from 3 | A general rule replaced the special case |
| `TestStepsBehindALockWaitAbortOnlyTheExcessTransactions`, added after 0ed3f11 | Skips calls that were refused before their first step | That refusal is documented. An abort is still required |
| `TestHandshakeThatTimesOutIsLateOnlyIfTheNodeSentBytes`, added after 0ed3f11 | The peer keeps sending, instead of one byte | A prompt response followed by silence is not late, which has its own test |

## As strict or stricter

- **The old test asserted a bug:** ambiguity after `Close` despite contact, the conflict of a put after an own add, and closing a draining node's connection before another exists.
- **An expected failure became an assertion:** delayed heartbeat replies, incarnations in IDs, lost joins and handovers, entries of refused writes, and readiness during a backlog.
- **An expected failure covers the remaining case:** silent clients, and a delayed restore.
- **The mechanism changed, and its successor is tested:** the threshold of a critical disk, changes of a store ID, and the event of the quarantine alert.
- **Only the set-up changed:** cluster binding, page token checksums, the empty batch in the test of roles, the foreign row of a resumed restore, the peers of the test loop, and new fields and signatures.

## Promises that became weaker

| Subject | 0ed3f11 | After it |
|---|---|---|
| Clocks affect no answer | No exception | A read after an ambiguous commit may not be final on a lagging clock. The product did so before |
| Clocks that shorten retention | Those ahead in every zone | Those ahead in every running zone, at a restart |
| Older copies of several disks | No known issue | Can lose commits. The product did so before |
| Two replicas with outdated or damaged logs | Served, without their lost commits | Wait for an operator, although all three nodes run |
| A rolled-back node that missed an abandonment | Quarantined its store | May neither vote nor serve until the command is repeated |
| An abandonment that resumes the system group | Directory changes resume | Repairs, joins, placement, backups and garbage collection wait for every node that is down. A node whose join nobody remembers is rejected |
| A contact for restarts | Any peer that replies | Only with a round trip below 400 ms |
| Timeouts of stalled syncs, votes, transfers and commits | 500 ms for a sync | Grow with the median sync, up to 1 s per sync |
| A restart's step of cluster time | 750 ms | Also two syncs |
| A write close to its deadline | Accepted | Ignored within one round trip of it |
| A paused client on generated stubs | Keeps its transaction for 5 s | Loses its locks after 800 ms. For 5 s after a silence, a client's writes lock only at the commit |
| `Close` | Waits up to 2 s | Until each commit has an outcome or has lost contact |
| Lost contact of an overdue commit | After 2 s | Not for 10 s after a late response |
| A commit after 1.5 s without a response from a leaseholder | No extra round trip | One, if their nodes share no group |
| Pipelined writes | All | 1,024 Prepares in flight |
| Locks during a decline's confirmation | No stated delay | Kept for up to 250 ms or eight rounds after locking reads |
| A read behind a slow node's open transaction | Recovers it | First waits up to 1 s |
| Large uploads, and large reads on a full stream | Limits that close the connection | `OVERLOADED` from 128 MiB, which aborts a transaction |
| Conditions and commits that change no key on full disks | Served | Refused beside a scarce disk |
| Large deletes on full disks | Served unless critical | `DISK_FULL` or `OVERLOADED` above the limit of the locks |
| `node drain` | Refuses new transactions at once | Takes at least 1 s, and is refused beside a group's only full disk |
| A handover | Needs current replicas | Also needs its request on every node of the source |
| A table that stays unreadable | The node keeps its rows and exits | It may become log-only after 10 s |
| `--memtable-bytes`; `--cache-bytes` | No minimum; no maximum | At least 1 MiB; at most the memory |

Further new known issues are an exit under large deletes, a delayed restore, a commit after very large scans, a minute without CPU time, a large request on a silent node, and an emptied node at another address.

## The manual

Each known issue in the README has an `ExpectFailure` call with its title, and each call has its row. All test names in the README and `docs/` exist.

## From e9828bd to 89d8f9a

A second model that wrote none of these changes read them, and ran nothing. No existing test lost an assertion or changed a limit, workload or seed.

| Test | Change | Verdict |
|---|---|---|
| `TestLostDirectoryChangeDoesNotReplaceALaterOne`, `abandonBesideRolledBackNode` | The restorations above | Stricter |
| `TestCorrectionOfALateWallClockShortensNoRetention`, `TestScarceDisksAcceptOnlyDeletes`, `TestTwoReplicasWithLostRecordsWaitForAnOperator` | Steps moved into functions | As strict |
| The leaseholder fixture's `sendRequest` | A fresh clock echo precedes each request | Only the set-up changed. `TestLeaseholderWithoutARecentRoundTripAcceptsNoWritePastItsDeadline` covers a stale one |

Two promises became weaker: a transaction may answer a repeated read from its snapshot, and reads wait for the sums behind a committed overwrite of an own add.
Since then, `TestDeleteCommitsOnCriticalDisks` shows the refused deletes on critical disks as an expected failure.

## de94345 and cb9452a

A model that wrote neither change read both, and ran the two removed seeds once at eae9daf. Both seeds still fail as before.

| Test | Change | Verdict |
|---|---|---|
| `TestUnreadInputKeepsNoTransactionOfASilentClientOpen` | Heartbeats last at least 2 s and until the lock is observed, instead of 40 times 50 ms | As strict. The lock must still outlast 2 s of unread heartbeats and then go, and every request needs a response |
| `TestNewGroupElectsALeaderBesideADeadVoter` | Replaces seed 3800120 | As strict about the election, and it adds a control without the power loss. It does not check that a decommission finishes |
| `TestDeclinedBatchIgnoresLocksTakenAfterItsConfirmingReadBegan` | Replaces seed 2400151 | Narrower. It forbids one of the seed's three waits, but has no handover and no bound of one second |

A fix of either known issue therefore needs a run of its seed too.
