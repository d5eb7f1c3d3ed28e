# A delayed request of a restore closed a cluster in use

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** The first request of an interrupted `restore` arrived after clients had begun to use the cluster, and closed it. Only the command had checked for rows.
A delayed `--abandon` could likewise open a restore that had been resumed since.

**Fix.** The node scans for a row before it closes an open cluster. `SetRestore` also has the [precondition of placement](../placement/delayed-request-decommissions-an-activated-node.md). A command that is interrupted in that call says that the cluster may be closed.

**Test.** `TestDelayedRequestOfAnInterruptedRestoreClosesNoClusterInUse` failed before. `TestDelayedRequestOfAnInterruptedAbandonOpensNoResumedRestore` covers the precondition.

**Cost.** One more scan, and programs cannot close a cluster with rows.

**Elsewhere.** The same delay affected [the node's own change](../placement/delayed-directory-change-closes-cluster.md) and [history holds](delayed-renewal-revives-history-hold.md). The rows of an import or restore have transaction deadlines.
