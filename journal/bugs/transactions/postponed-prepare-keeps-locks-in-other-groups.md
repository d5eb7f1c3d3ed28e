# A commit that a store's backlog postponed blocked its keys in other groups

**Found by** a model that wrote none of the code, as a lead from a race build. It was confirmed in the simulation, and not repeated on real processes.

**Symptom.** A batch wrote 64 KiB to a group with a backlog, and a small value to a healthy group. Reads and older writers of that key waited until the batch's deadline.

**Cause.** The leaseholder dropped the large Prepare without a response. A coordinator aborts a staged transaction for a read or a wound only after a `wire.Waiting`.
Deletions that wait for a critically full disk were dropped in the same way, for up to 3 s.

**Fix.** Both cases send `wire.Waiting`.

**Test.** `TestCommitThatABacklogPostponesReleasesItsLocksInOtherGroups` fails without the fix. It covers the backlog only.

**Cost.** Such a commit gets a retryable conflict if it blocks another request. Its Prepare is re-sent every second, without backoff, and admission counts it as waiting for a lock.
