# `delete-span` and `CountRows` aborted a commit that waited for a lock

**Found by** a model that wrote none of the code, testing expiry.

**Symptom.** A commit that wrote the prefix and waited 700 ms for another key got `CONFLICT`, in 10 of 10 rounds.

**Cause.** The snapshot that chooses the cutoff wounded stalled commits, like any read.

**Fix.** Its request has a bound that means no wounds. An earlier release takes that bound for none, so no message changes.

**Test.** `TestSnapshotOfADeletionAbortsNoCommitThatWaitsForALock` failed before. The original script passes.

**Cost.** The command waits for such a commit.
