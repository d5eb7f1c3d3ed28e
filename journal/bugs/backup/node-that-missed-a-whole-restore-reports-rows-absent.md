# A node that had missed a whole restore reported its rows as absent

Found by a model that wrote none of the code, testing the fixes of the operator's tools.

**Symptom.** A node that resumed after a restore answered reads at the rows' own timestamps with "absent", instead of "history expired".

**Cause.** Only the coordinator compared a read with the end of the restore. The [rules for a stale node](paused-node-serves-half-restored-cluster.md) compared the restore's ID, which is zero both before and after.
The flush before a directory change had widened the window.

**Fix.** Frames and coordinators compare a value that includes the end of the last restore, so the node gets no result before it has the directory. It checks the client's timestamp again before it responds.
That has no further cost. A check at the leaseholder passed the tests too, but was dropped: it cannot tell a client's timestamp from one that a fresh read derives from restored rows.

**Test.** `TestCoordinatorThatMissedAWholeRestoreServesNoReadBelowIt` failed before. The finder's script passes.
