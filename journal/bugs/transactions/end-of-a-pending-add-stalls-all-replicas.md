# The end of a pending add stalled all replicas

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** One add stayed pending, in an open or an undecidable transaction, while 3 million later adds to its keys committed.
Its resolution stopped puts of unrelated keys for 1.5 to 5.3 s. With 8 million adds and 1.1 GB per node, all three nodes ran out of memory, often again on replay.

**Cause.** The entry that resolved the add wrote one version for each held delta, in one turn of the loop and one write batch.
The deltas were also a single slice without a limit: a checkpoint encoded it on the loop, a late commit shifted it, an old read walked it, and a Freeze copied it.

**Fix.**
- An entry stores a budget of sums that depends only on the log. The leaseholder keeps one empty entry in flight until the backlog is stored.
- The complete timestamp and the export of rows treat a backlog as a lock.
- Overwrites and Freezes store their keys' backlog first. The leaseholder delays them while that exceeds 131,040 sums.
- Deltas are immutable chunks with sums, which a checkpoint or snapshot shares and a worker encodes. The encoding is unchanged.
- A node holds at most one delta per 256 bytes of its memory, and 16,777,216. From 7/8 of that, an open transaction with an old add is aborted.

**Tests.** `TestEndOfAnOldAddStoresFewSumsPerEntry` (140,000 sums in one entry without the fix), the other tests of its file,
`TestSumBacklogKeepsEveryVersion` and `TestHandoverOfManyHeldDeltasIsWithdrawnBeforeItsFreeze`. The finder's script exits 0: its slowest put takes 59 ms.
So does its variant with 8 million adds and 1.1 GB per node, with a peak of 0.5 GB.

**Failed attempts.** With a fixed limit of 16,777,216, the script's variant with 8 million adds and 1.1 GB still lost nodes in three of three runs.
Memory rose in steps of over 200 MB, presumably the copies of a checkpoint. Sizing the checkpoint's buffer in advance was not enough.
Nor was a budget per group that follows the memory: it did not take effect in that run, presumably because handovers had spread the keys over several groups.

**Rejected without a trial.** Storing the sums in pieces ahead of the entry, like a large commit, would still stop the key's own group for seconds.

**Costs.**
- A put, deletion or `GetForUpdate` of a key with a large backlog waits for it, and can time out.
- A transaction that overwrote its own add after more than 131,040 later ones got a conflict, [until a later fix](overwrite-of-an-own-old-add-conflicts.md).
- At the node's limit, adds to the affected keys fail with `OVERLOADED`. Before, memory grew without a limit.
- An entry of an earlier release still stores all its sums, in several batches. [The reason](sum-backlog-deadlocks-two-lagging-replicas.md) also needed a new entry version.
