# `delete-span` deleted rows that were written long after it began

**Found by** a model that wrote none of the code, comparing the promises of the manual.

**Symptom.** In an outage, the cutoff was the moment at which the cluster served again. The manual stated that.

**Cause.** The cutoff was the timestamp of a snapshot, which waits for every group of the prefix and for its locks.

**Fix.** The client first reads the clock of one node, which waits for nothing, and subtracts the time since the start of the command. The
cutoff is at most 250 ms above that. Without a delay the snapshot is lower, so all earlier commits are still selected.

**Test.** `TestOutageDoesNotDelayTheCutoffOfASpanDeletion` failed before.

**Cost.** One more call. If no node answers at first, a step of cluster time before the reading can move the cutoff by its size.

The first fix dated the reading at its response. A model that tested it delayed the responses by 350 ms, and `delete-span` then left a row that
was acknowledged before its start. The reading is now dated at its request, and repeated if it was slow
(`TestCutoffFollowsTheStartOfTheCallDespiteDelays`).

Subtracting the elapsed time was also wrong across a step of cluster time, which deleted a later row, and across an outage of all nodes, in which
cluster time can stand still, which spared earlier rows. A node now reports how long its clock has been steady, and only that much is subtracted.
If over a second remains, no cutoff is provable, and the command fails before it deletes anything
(`TestSpanDeletionThatBeganBeforeAClockStepNeedsAnExplicitCutoff`). The tester's two scripts required a success, so their copies also accept that failure.

A node that was cut off had missed the step of a failover, so its reading was below earlier rows. The clock is now read after the snapshot, on the
node that opened it (`TestCutoffIsNotTakenFromALaggingClock`).

The 2% by which cluster time may run slow moved the cutoff by 2 s in a wait of 100 s, and a requested cutoff after the start was kept. Both now
count as unknown (`TestLongWaitLeavesOnlyACutoffFromBeforeTheStart`).

**Behind a gRPC proxy.** A model that wrote none of the code then saw the same remaining row in 8 of 18 rounds, because the proxy sent the snapshot and the clock's reading to different nodes.
A reading that is more than 125 ms below the snapshot is now replaced by the snapshot. `TestCutoffIsNotTakenFromALaggingClock` covers it.
