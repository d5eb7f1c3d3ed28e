# An emptied node at another address is taken for an added one

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Two nodes swapped their addresses, and one lost its disk. All reported readiness without a rebuild, and stopping a peer made ranges unavailable.

**Cause.** Only the address links an empty store to its predecessor.

**Open.** A moved node could displace a silent member at its new address. That was rejected by reasoning: in a swap of two intact nodes, it would retire the one that starts later.
It also misses an address that no node had before. `TestEmptiedNodeAtAnotherAddressIsNotReadyBeforeTheRebuild` is the expected failure.
