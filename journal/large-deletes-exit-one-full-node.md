# Large deletes ended a node with a small full disk

Found by the model that fixed [the refused puts](refused-puts-use-up-the-disk-reserve.md), and traced by two later ones.

**Symptom.** Under 32 concurrent deletes or puts of 4 MB, a node with a disk of 256 MiB exited with `ENOSPC`. The other disks had space, so the groups had no limit on their locks.

| Cause | Fix | Test |
|---|---|---|
| An exhausted follower installed states with about 10 MB of locks each | It refuses a state above 256 KiB unless three copies fit beside the other checkpoints | `TestExhaustedVoterInstallsNoStateThatWouldFillItsDisk` |
| A merge copied a checkpoint of 15 MB with 14 MB free | A merge discards an output that would not fit, and pauses | `TestMergeOfALargeCheckpointWaitsForSpace` |
| Only leaders protected a follower. They learn of its pressure 20 to 30 MB late, and resume it whenever the other follower lags | Each disk check sets a budget, beyond which the follower drops large appends | `TestFollowerAppendsOnlyTheLocksThatFitItsDisk` |
| Locks counted only until their first checkpoint, although each later one writes them again | The size of the checkpoints counts against the free space | The second case of that test |
| One file held the checkpoints of all groups, so freeing it took space for all of them | A flush splits that file | `TestFreeingReplacedCheckpointsNeedsSpaceForOnlyOne` |
| Checkpoints followed each other faster than merges freed them | The next one waits for that merge, which has priority | `TestCheckpointsWaitOnlyForARunningMergeOfReplacedOnes` |

The first five tests fail without their fixes. The last checks only the store's signal.

| Real processes, one disk of 256 MiB with 60 to 200 MiB free | Runs with an exit after the first two fixes | After all |
|---|---|---|
| 64 deletes of 4 MB | 3 of 4 | 0 of 8, with at least 21 MiB free |
| 64 puts of 4 MB | 2 of 2 | 0 of 11. One run fell to 4 MiB, for a cause that was not traced, and the others kept 17 MiB |

Three runs with three such disks, and one with a killed third node, also ended no node.

**Failed attempts.** Merges of rows leave space for the write buffers (`TestRowMergesLeaveSpaceForTheNextFlush`), and the node [notices a burst sooner](burst-passes-idle-disk-check.md). Neither removed the exit.
A follower that dropped large appends for at most a second exited in 4 of 5 runs. One that always took one append per check, and ignored the other checkpoints when it installed a state, exited in 4 of 10.

**Liveness.** A follower takes one append per check from a full leader, or three equal disks could never release their locks (`TestFollowersWithoutSpaceAppendTheEntriesOfAFullLeader`).
An abort adds little to the log, so a node with large checkpoints refreshes them once per second while they change (`TestAbortRemovesLocksFromTheCheckpointOfAFullDisk`).

**Changed test.** The expected failure injected one `ENOSPC` into a flush. A failed write still ends the node, as documented, so the tests above replace it.

**Cost.** A group whose majority needs a voter without space for its entries or state waits, until that disk has space or the third voter returns.
A suspended follower keeps its locks, so a disk that they exhaust stays exhausted until it gets space. Checkpoints wait for merges, so the log can grow for longer.
