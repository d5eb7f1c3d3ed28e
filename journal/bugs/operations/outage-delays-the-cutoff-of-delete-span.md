# `delete-span` deleted rows that were written long after it began

**Found by** a model that wrote none of the code, comparing the promises of the manual.

**Symptom.** In an outage, the cutoff was the moment at which the cluster served again. The manual stated that.

**Cause.** The cutoff was the timestamp of a snapshot, which waits for every group of the prefix and for its locks.

**Fix.** The cutoff is the timestamp of a snapshot that arrives within 1.25 s of the start, by the caller's monotonic clock. The client
opens two at once: one of the prefix, which waits for its locks, and one of all groups, which waits for none. If both are late, the command
deletes nothing, unless its requested cutoff precedes the start by the caller's wall clock, or came from an earlier call. No reading of a
node's clock is corrected by an elapsed time.

**Tests.** `TestCutoffFollowsTheStartOfTheCallOrIsRefused` combines delays of both snapshots with slow, standing and stepping clocks.
`TestOutageDoesNotDelayTheCutoffOfASpanDeletion` failed before the first fix. It and
`TestSpanDeletionThatBeganBeforeAClockStepNeedsAnExplicitCutoff` now fail with the last estimate below.

**Cost.** One more snapshot. After an outage of over 1.25 s the command must always be repeated, where the estimate succeeded if no clock had
stepped. So must it if a lock in the prefix and an outage elsewhere coincide. A link on which connecting and one call take that long needs `--older-than`.

## The estimate that failed

v0.1.2 read one node's clock after the snapshot, and subtracted the time since the start. Models that wrote none of the code broke each of its forms.

| Trigger | Effect | The patch then |
|---|---|---|
| Responses delayed by 350 ms | An earlier row remained | Date the reading at its request |
| A step of cluster time, or an outage in which it stood still | A later row was deleted, or earlier ones remained | The node reports how long its clock has been steady |
| A node that was cut off had missed a step | Earlier rows remained | Read the clock after the snapshot, on its node |
| A wait of 100 s, in which cluster time may run 2% slow | The cutoff moved by 2 s | Count that as unknown |
| A gRPC proxy sent the two calls to different nodes | Earlier rows remained in 8 of 18 rounds | Compare the reading with the snapshot |
| The same with slow responses | They remained in 2 of 6 rounds | The rule above |
| A partitioned node whose steady clock led the majority's | Rows from 2 s after the start were deleted | The rule above |
| A future `--older-than` across a step; or slow requests | Rows from 4.9 s and 1.7 s after the start were deleted | The rule above |

The mistake common to all: the elapsed time on one clock says nothing about the timestamps that other nodes gave their rows meanwhile.
The scripts of the last three now get a refusal. With a response delay of 200 ms instead of 700, the proxy's script deletes the row in 6 of 6 rounds.
