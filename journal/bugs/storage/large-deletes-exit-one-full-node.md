# Large deletes can end a node with a small full disk

Open, with two of three causes fixed. Found by the model that fixed [the refused puts](refused-puts-use-up-the-disk-reserve.md), and traced by a later one.

**Symptom.** Under 32 concurrent deletes of 4 MB, a node with a disk of 256 MiB exits with `ENOSPC` in a table write.

**Trigger.** Only that disk is full. The groups then have no limit on their locks, which exceed its whole reserve of 64 MiB. Five runs with three full disks ended no node.

| Cause | State | Test |
|---|---|---|
| An exhausted follower installed states with about 10 MB of locks each, probably because stalled commits ended its suspension | Fixed: it refuses a state above 256 KiB unless three copies fit | `TestExhaustedVoterInstallsNoStateThatWouldFillItsDisk` fails without the fix |
| A merge copied a checkpoint of 15 MB with 14 MB free | Fixed: a merge discards an output that would not fit, and pauses | `TestMergeOfALargeCheckpointWaitsForSpace` fails without the fix |
| A follower that is full but not exhausted gets 20 to 30 MB of entries before its leaders suspend it | Open | `TestFlushSurvivesATransientLackOfSpace` is the expected failure. It injects the error, so it shows only the exit |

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

**Left to try.** A leader could suspend a follower as soon as the group's locks exceed that follower's reported limit. A flush that waits for space would not suffice, because freeing a replaced checkpoint takes space too.

**Cost.** A group whose majority needs an exhausted voter waits if the state does not fit three times, until that disk has space or the third voter returns.
