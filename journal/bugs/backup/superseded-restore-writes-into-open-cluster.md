# A superseded restore wrote into the opened cluster

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A paused node held batches of a restore. A second restore finished, and a client deleted all rows. The node resumed, and up to 167 rows returned.

**Cause.** The node admitted the batches with its cached directory, and no leaseholder checked.

**Fix.** The [rules for the closing](paused-node-serves-half-restored-cluster.md) apply in both directions, at no further cost. Their first version dropped frames only at a node that had missed the closing.

**Test.** `TestCoordinatorThatMissedTheOpeningWritesNoRestoredRow` failed before. The finder's script passes.
