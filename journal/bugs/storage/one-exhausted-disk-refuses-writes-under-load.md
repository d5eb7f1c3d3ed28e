# One exhausted disk refused writes under load

Found by the model that fixed [the exit under large deletes](large-deletes-exit-one-full-node.md).

**Symptom.** Beside one full disk and two with space, up to 51 of 64 concurrent batches of 4 MB failed with `DISK_FULL`, in 10 of 11 runs.

**Cause.** A group refused at once whenever an exhausted voter took its entries. That also holds for a moment while the lease leaves that node, or while the other follower lags by one probe.

**Fix.** If a live majority has space, the leaseholder first postpones such a Prepare for up to 3 s. All 64 batches then committed in 4 of 4 runs. Both figures are from builds with the append budget, which was later undone.

**Test.** `TestPutWaitsWhileALaggingFollowerMakesTheOnlyFullDiskNecessary` fails without the fix.

**Cost.** If the other follower keeps lagging, the refusal comes up to 3 s later, and a commit with a shorter timeout expires instead.
