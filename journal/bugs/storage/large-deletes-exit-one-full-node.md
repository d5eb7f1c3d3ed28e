# Large deletes ended a node with a small full disk

Found by the model that fixed [the refused puts](refused-puts-use-up-the-disk-reserve.md), and traced by a later one.

**Symptom.** Under 32 concurrent deletes of 4 MB, a node with a disk of 256 MiB exits with `ENOSPC` in a table write.

**Trigger.** Only that disk is full. The groups then have no limit on their locks, which exceed its whole reserve of 64 MiB. Five runs with three full disks ended no node.

| Cause | State | Test |
|---|---|---|
| An exhausted follower installed states with about 10 MB of locks each, probably because stalled commits ended its suspension | Fixed: it refuses a state above 256 KiB unless three copies fit | `TestExhaustedVoterInstallsNoStateThatWouldFillItsDisk` fails without the fix |
| A merge copied a checkpoint of 15 MB with 14 MB free | Fixed: a merge discards an output that would not fit, and pauses | `TestMergeOfALargeCheckpointWaitsForSpace` fails without the fix |
| A follower that is full but not exhausted gets 20 to 30 MB of entries before its leaders suspend it | Fixed [at the leader](#the-leader-bounds-each-burst) | `TestFullFollowerIsSuspendedWhileTheLocksExceedItsLimit` fails without the fix |

| Free space before the deletes | Runs with an exit, without the first fix | With both fixes |
|---|---|---|
| 45 MiB of 256 MiB | 4 of 4 | 0 of 5 |
| 75 MiB of 256 MiB | 4 of 4 | 2 of 2 |
| 200 or 280 MiB of 2 GiB, with memtables of 64 MiB | Not run | 0 of 2, with at least 101 MiB free in each second's sample |

**Failed attempts.** Merges of rows leave space for the write buffers (`TestRowMergesLeaveSpaceForTheNextFlush`), and the node [notices a burst sooner](burst-passes-idle-disk-check.md). Neither removed the exit.

A follower that dropped large appends for up to a second, while three times its unflushed bytes did not fit, still exited in 4 of 5 runs with 60 to 90 MiB free. That was undone.
24 MB arrived between two disk checks, and each later checkpoint writes the held locks again. Dropping appends without a time limit could stop a group, because uncommitted entries stay unflushed.

**Undone fix.** Commit 4625ef01 counted held locks against the free space, made followers drop large appends beyond a budget, and freed replaced checkpoints first.
Exits fell from 5 of 6 runs to 0 of 19, with deletes or puts. A model that wrote none of the code then found three worse bugs, so it was undone:

- Held locks suspended a follower, which therefore never learned of their release.
- A follower that the majority needed dropped the 80 KB of entries that released its locks.
- Such a follower rewrote its stale locks after each election, and exited with `ENOSPC`.

A version in which held locks suspended no follower exited in 2 of 8 runs. Later traces showed a further cause: 54 MB of a snapshot's rows arrived between two disk checks.

**Cost.** A group whose majority needs an exhausted voter waits if the state does not fit three times, until that disk has space or the third voter returns.

## The leader bounds each burst

Samples of the free space showed a second path. The suspended follower flushed, rose above half of its reserve, and was resumed. It then got all entries that it had missed, because only an exhausted one got the state instead.

Every node already reports how many bytes of locks each of its groups may have. That limit now also bounds what a leader sends at once. On a disk that is not yet full, one group may use the shares of all the node's groups, about an eighth of the free space.

| Change | Test that fails without it |
|---|---|
| A leader suspends a follower while the group's locks exceed that bound, from the Prepare that exceeds it. If the majority needs a full one, the limit of the locks applies instead | `TestFullFollowerIsSuspendedWhileTheLocksExceedItsLimit`, `TestFollowerThatIsNotFullGetsOnlyLocksThatFitItsDisk` |
| A follower that has missed more than that gets the state, and fetches its rows as far as they fit | `TestFullFollowerGetsNoBurstOfMissedEntries` |
| Rows of a copy start a disk check, as the growth of the log does | None. Before it, 3 of 10 runs ended with 3 to 15 MiB free, probably because of copies. After it, none of 18 runs ended below 23 MiB |
| A write to a table repeats for 2 s after `ENOSPC`, in which the node frees removed tables and merges discard their outputs | `TestFlushSurvivesATransientLackOfSpace`, `TestFlushContinuesAShortWriteWithinItsTimeLimit` |

The leader counts its own locks, so it ends the suspension when it releases them, and no follower drops an entry. That avoids the bugs of the undone fix (`TestFullFollowerThatTheMajorityNeedsLearnsOfReleasedLocks`).

Three processes, one on a tmpfs of 256 MiB, with 32 clients that each commit large deletes or puts:

| Build | Load | Runs with an exit |
|---|---|---|
| v0.2.0 | 4 MB each, 55 to 120 MiB free | 7 of 9 |
| The bound for full disks only | 4 MB each, 45 to 160 MiB free | 0 of 18 |
| The same | 14 MB each, in one group | 1 of 2. The disk had just stopped being full, with 83 MiB free |
| The bound for all disks | 4 or 14 MB each, in one group or all, also with a peer killed, 90 or 120 MiB free | 0 of 18. The lowest sample was 2 MiB, beside the killed peer |

**Cost.** While such locks are held, the group's commits are on two disks, and the follower then needs a snapshot. A disk that is not full is affected only by locks above an eighth of its free space.
Up to 19 of 64 transactions of 4 MB were refused after their retries, against up to 9 with v0.2.0, whose node had exited by then.

**Not covered.** A disk that the majority needs limits the locks only once it is full. No run reached an exit that way.
