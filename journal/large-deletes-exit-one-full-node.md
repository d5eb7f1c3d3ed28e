# Large deletes can end a node with a small full disk

Open. Found by the model that fixed [the refused puts](refused-puts-use-up-the-disk-reserve.md).

**Symptom.** Under 32 concurrent deletes of 4 MB on disks of 256 MiB, one node exited with `ENOSPC` in a table write. Its store had 208 MiB, and the others 52 and 57 MiB.

**Cause.** Not traced: three more runs of the same logic, with a log of each disk check, ended no node.

**Attempt.** Merges of rows ran down to 4 MiB of free space, whatever the write buffers held. They leave that much too (`TestRowMergesLeaveSpaceForTheNextFlush`).
The node also [notices a burst sooner](burst-passes-idle-disk-check.md). Neither is shown to remove the exit.

**Left to try.** A flush or a merge that gets `ENOSPC` could discard its output and wait for space. `TestFlushSurvivesATransientLackOfSpace` is the expected failure. It injects the error, so it shows the exit, but not what fills the disk.
