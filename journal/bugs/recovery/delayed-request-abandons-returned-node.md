# A delayed request abandoned a node that had returned

**Found by** the model that fixed [the delayed restore request](../backup/delayed-restore-request-closes-cluster.md), looking for the same mistake.

**Symptom and cause.** The second phase of `node abandon` had no check, so it rejected a running node after its preparation had expired.

**Fix.** It prepares again, which fails for a node that sends heartbeats.

**Test.** `TestDelayedAbandonmentSparesANodeThatHasReturned` failed before.

**Cost.** None. The request still takes effect if the node is silent again when it arrives.
