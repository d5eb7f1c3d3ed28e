# An emptied node at another address is taken for an added one

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Two nodes swapped their addresses, and one lost its disk. All reported readiness without a rebuild, and stopping a peer made ranges unavailable.

**Cause.** Only the address links an empty store to its predecessor.

**Fix.** A node that has joined is not ready until each earlier node of its zone has replied once, or no group counts it. A key in its store carries that wait across restarts.

**Rejected.** A moved node could displace a silent member at its new address. In a swap of two intact nodes, that would retire the one that starts later. It also misses an address that no node had before.

**Tests.** `TestEmptiedNodeAtAnotherAddressIsNotReadyBeforeTheRebuild` was an expected failure. `TestAddedNodeStaysReadyAfterANodeOfItsZoneFails` covers the end of the wait.

**Cost.** A node that is added beside a dead one serves, but is not ready until a decommission or the repair delay has rebuilt that one. The rebuild starts no earlier than before.
