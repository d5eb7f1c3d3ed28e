# The retired store of an interrupted join exited at every start

**Found by** a model, by reading. The model that fixed it reproduced it.

**Symptom and cause.** A store was admitted, stopped before it had saved that, and was displaced and retired. Each later join got the permanent error for a copied store.

**Fix.** It is quarantined and joins under a new ID, like any retired node. A store that was admitted at another address still exits, because it may be a copy.

**Test.** `TestStoreThatMissedItsAdmissionJoinsAgainAfterItsRetirement` failed before.

**Cost.** None.
