# A refused state blocked a majority

Open. Found by a model that wrote none of the code, testing the operator's tools. [The first fix for large deletes](large-deletes-exit-one-full-node.md) caused it.

**Symptom.** A node returned with 150 MiB free while another was down. Its group had 56 MB of a dead client's locks, and committed nothing until space was freed. No disk was reported as full.

**Cause.** The node refused any state that did not fit three times, and the release of the locks needed its vote.

**Undone fix.** In commit b43d9965, a voter that its group waited for took a state that fit twice, and postponed any checkpoint that did not fit. The finder's script committed after 3 s.
It depended on [an accounting of held locks](large-deletes-exit-one-full-node.md) that caused worse bugs, and was undone with it. Releases without any limit exited in 4 of 4 runs with large deletes.

**Test.** `TestGroupCommitsWithAVoterThatCannotHoldItsLocks` is the expected failure.

**Why it stays open.** The release of the locks is an entry after them, and needs this voter's acknowledgement. A voter that acknowledges without the locks on its disk is no second copy of them, and some belong to transactions
that are already committed implicitly. The loss of the leader's disk would then lose those commits. So no fix exists for locks that exceed the free space. Between one and three copies, the voter could store them,
but not the checkpoint and the merge that free them, which is how the undone fix ended nodes.
