# A refused state blocked a majority

Found by a model that wrote none of the code, testing the operator's tools. [The first fix for large deletes](large-deletes-exit-one-full-node.md) caused it.

**Symptom.** A node returned with 150 MiB free while another was down. Its group had 56 MB of a dead client's locks, and committed nothing until space was freed. No disk was reported as full.

**Cause.** The node refused any state that did not fit three times, and the release of the locks needed its vote.

**Fix.** The third copy is needed only if a checkpoint rewrites the locks, and that can wait. A node postpones a large checkpoint that does not fit twice, so
a voter takes a state that fits twice once its group has committed nothing for 1.5 s. Large appends have the same exception. A voter that must refuse even then reports a full disk.

**Tests.** `TestAwaitedVoterInstallsAStateThatFitsTwice` fails without either part. `TestRestartKeepsTheEntriesOfAPostponedCheckpoint` and `TestDiskThatBlocksAGroupIsFull` cover the rest. The finder's script commits after 3 s.

**Cost.** The log is not truncated while a checkpoint is postponed.

**Open.** With less space, the group still waits (`TestGroupCommitsWithAVoterThatCannotHoldItsLocks`). The locks may commit, and their rows would then end the node with all of its groups.
Releases without the limit did exit in 4 of 4 runs with large deletes.
