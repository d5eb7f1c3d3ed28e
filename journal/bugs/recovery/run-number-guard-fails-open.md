# A restored volume passed as current without its run number

**Found by** models that wrote none of the code: one read the project's journal, and one tried other systems' bug reports on real processes.

## Symptom

Node c stopped, and the volume of the stopped node a got a snapshot. Nodes a and b committed and stopped. After a restore and a reboot, a and c
returned the old balance if the file with the run number was deleted, unwritable, on the restored volume, another user's, or lowered by a start
on an even older snapshot.

## Cause

The file could only refute continuity. Without it, `log/STOPPED` was proof, although every snapshot of a stopped node has that.

## Fix

Only evidence outside the volume proves anything. The run record has the ID of the latest run, which must equal the store's, so there is no number to
lower. A node with neither that record nor its shared word counts as a copy, and waits for both other voters.
[The shared word alone turned out to be too little.](outdated-run-record-vouches-for-snapshot.md)

| Case | Result |
|---|---|
| The record is missing, damaged, copied or another user's | No record |
| Its directory is unwritable, or is on the data volume while `/var` is not | None is written |
| An earlier record is readable, but cannot be replaced | The node exits, because that record would vouch for a snapshot |
| Another boot at another advertised address, as for a cloned machine | No record |
| The log ends before the recorded position | A changed log. This exposes a snapshot from within the latest run, which the number did not |

A block-level clone thereby counts only after both other voters have recorded its run, and [they then reject its original](restarted-original-of-a-file-copy-is-accepted.md).
That closes the case of a clone and its original across a partition.

| Option | Why not |
|---|---|
| Treat a missing record as a power loss | The last contact then vouches for a snapshot in which it is still a contact, and a clone and its original each find one |
| Treat it so only within the same boot | A volume can be restored without a reboot, into a new container |
| Write the record once, before or after the store has the run | A crash in between makes an intact node wait. The record has both IDs until the store is flushed |

## Tests

The four cases of `TestSnapshotWaitsWithoutTheRecordOfItsRun`, and `TestSnapshotOfARunningNodeWaitsAfterACleanStopAndAReboot`, read 100 instead of 110
before the fix. `TestContinuityAfterEachKindOfStop` covers the file itself. All five cases of the finder's script wait, and it exits with 0.

## Cost

- An intact volume on another machine, or in a new container without a lasting `CACHE_DIRECTORY` or `/dev/shm`, does not count while another zone is down.
- Four syncs per start instead of two, one per stop, and one unsynced write of 52 bytes per sync of the log.

## The impossibility argument, checked again

`spec/restart/indistinguishability_test.go` shows that a rollback is undetectable exactly if the whole machine returns and the reachable peer has heard of no
erased event. That holds. But the code was weaker than the model on both conditions: it accepted a volume without its machine, and a peer that had heard of the
erased run. The model's nodes compare histories, and ours compared counters. Both gaps are closed. Two cases remain, as expected failures in
`TestRollbackWithoutAnyEvidenceLosesNoCommit`. Each needs the other holder of the commit to be unreachable, and the third node to have seen nothing later.

- **A snapshot of a whole stopped machine, at the same address.** Both reachable nodes hold, bit for bit, what a staggered shutdown leaves. A node that waited here
  would also wait after that shutdown, with a live and intact majority. A machine whose only volume has both the data and `/var` is such a case.
- **A disk that loses synced writes in a power loss.** The record has then lost its unsynced end too. On a machine with one disk, this is the model's case. With two,
  a sync of the record in every sync of the log would expose it. That was not built: it adds the system disk's sync to every commit, against a fault that the
  assumption of durable syncs excludes. The kernel's writeback limits the undetected loss to the last 35 s by default, where it was a whole run.
