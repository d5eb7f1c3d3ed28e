# The limit on replicas kept a blocked move from being cancelled

Suspected by a model that read the placement code, and confirmed in the placement model.

**Symptom.** After a cluster with 90 groups grew from 3 to 18 nodes, a copy to a full disk stayed listed, although it held up a decommission in another zone.

**Cause.** Cancelling returns the replica to its voter's node. That counted as a new replica there, and the node had over four times its share.

**Fix.** The limit does not apply to the node that has the voter already.

**Test.** `TestBlockedCopyIsCancelledFromANodeAboveTheReplicaLimit` fails without the fix.
