# A killed node without its shared memory waited for the third node

**Found by** models that wrote none of the code: one read the project's journal, and one tried other systems' bug reports on real processes.

## Symptom

Node c stopped, and a and b were killed later. Node b lost its files in `/dev/shm`, as in a new container. With b and c running on intact disks, no range served.

## Cause

After a kill, only the shared word proved continuity. Without it the start counted as a power loss, and b waited for its last contact.

## Fix

[The run record](run-number-guard-fails-open.md) has the kernel's boot ID, and each sync writes its end to it before it reports its result. Within one boot the page cache
keeps that write, so a log of the recorded run that reaches the recorded end is continuous.

| Option | Why not |
|---|---|
| An equal boot ID alone | A snapshot from within the run can be restored without a reboot |
| A mapped word, as in `/dev/shm` | On a disk, a store can raise `SIGBUS`, or block in a page fault, which stops Go's garbage collector and so the process |

## Tests

`TestKilledNodeCountsAtOnceWithoutSharedMemory` had no leaseholder before the fix. The finder's script reads the commit after 1 s, and exits with 0.

## Cost

One `pwrite` per sync of the log. A stall of the file system of `CACHE_DIRECTORY` can delay a sync as one of the data volume does.

## What still waits

A node that lost power after the other running node had stopped, and a damaged, copied or unrecorded log, still wait for the third node. In each case the
same two disks can result from a rollback that lost a commit, so serving would risk a wrong answer.
