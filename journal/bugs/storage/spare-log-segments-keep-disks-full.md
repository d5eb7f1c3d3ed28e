# Spare log segments kept disks full

Found by a model that wrote none of the code, testing storage.

**Symptom.** After eight transactions of 14 MB had rolled back, three nodes with 1 MiB of data refused every put. Their logs had grown from 32 to 81 MiB.

**Cause.** A full node removed only the spare segments above half of its free space, and the rest kept it below the threshold for resuming.

**Fix.** A full node keeps one spare.

**Test.** `TestReleaseSparesKeepsOneAtAnyFreeSpace` fails with the earlier limit.

**Cost.** A full node that keeps replicating writes new segments instead of reusing them.

**Open.** The finder's script still fails, with a store of 68 MiB and a log of 49 MiB. The store has the released locks in a checkpoint, because an abort adds too little to the log to start another.
The script passed with a build that refreshed such checkpoints, which [was undone](large-deletes-exit-one-full-node.md).
`TestFullDiskFreesTheLocksOfARolledBackTransaction` is the expected failure.
