# A paused node served a half-restored cluster

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A node was paused while a restore closed the cluster. When it resumed, it answered 21 of 24 waiting gets and committed 23 of 24 puts.

**Cause.** Only the coordinator checked the restore state, once, in its cached directory.

**Fix.** Nodes that disagree on the state do no work together:

| Rule | Test that failed without it |
|---|---|
| A call's ID has the caller's state, and a leaseholder refuses a read or Prepare with another | `TestCoordinatorThatMissedTheClosingServesNoClient` |
| A node drops the data frames of a peer that has a later directory with another state. A stale node therefore gets no rows, and confirms no read | `TestReplicaThatMissedTheClosingTakesNoRestoredRow` |
| A change of the state aborts a coordinator's transactions, and fails the reads that it overtakes | `TestTransactionDoesNotOutliveARestore` |
| A request is checked again when it leaves the admission queue | `TestQueuedCommitDoesNotStartAfterARestoreHasClosedTheCluster` |

The frame header alone was the first design. It is not enough: a coordinator that catches up re-sends its old requests under the new header. A field in the Prepare would have changed the log's format.

The finder's script passes.

**Cost.** 16 bytes per peer frame. Requests at the moment of a closing or opening can fail as unavailable, or wait for a re-send.
