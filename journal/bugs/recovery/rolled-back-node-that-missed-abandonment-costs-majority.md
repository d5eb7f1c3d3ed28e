# A rolled-back node that missed an abandonment cost the majority

**Found by** the model that wrote [an earlier fix](outdated-original-accepted-after-an-abandonment.md), as its cost.

**Symptom.** The operator abandoned node 1 while node 2 was down. Node 2 started on an outdated copy, node 3 proved the rollback, and node 2 quarantined its store
before the operator could repeat the command. Their groups kept one replica, although that had every commit.

**Cause.** Every proof caused a quarantine at once, unless the operator had already accepted the store.

**Fix.** The node keeps its store while one of its replicas waits for an abandoned node and no node reports a lease of that group. Until the operator repeats the command, it drops its
contacts, is not ready, and shows a sign of loss. Otherwise it quarantines the store as before.

On real processes, the first version still failed if node 3 was unconfirmed too: `status` named node 2 as unreachable, so the command refused. The node's sample now says why its peers ignore it.

**Tests.** `TestRolledBackNodeThatWasDownDuringAnAbandonmentWaitsForTheOperator` lost the node before the fix. `TestRolledBackNodeIsQuarantinedOnceTheAbandonedNodeIsReplaced`
covers the other branch. `TestOriginalIsRejectedAfterAnAbandonmentThatAcceptedItsCopy` expected the quarantine of such a needed store, and now requires that it counts for nothing.

**Cost.** The node's other groups run without it until the operator acts. Any quarantine at a start can come 500 ms later, because the first proof
may be from a node that missed the abandonment too (`TestProofFromANodeThatMissedTheAbandonmentKeepsTheRolledBackStore`).

**Not covered.** A node that reaches no peer with the abandonment within 500 ms of the proof still quarantines its store.
