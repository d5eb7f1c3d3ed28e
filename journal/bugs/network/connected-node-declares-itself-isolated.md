# A connected node declared itself isolated

**Found by** a model that wrote none of the code, testing real processes with two of six nodes down.

**Symptom.** The third node of their groups kept closing its client streams. 37 of 579 transactions on a healthy group failed, and one of 1 s never committed through that node.

**Cause.** Isolation meant no heartbeat reply from another zone for 250 ms. Peers without a common group get a heartbeat only every 500 ms or 1 s, or none.

**Fix.** While each other zone has an overdue peer, the node sends every heartbeat also to one responding node of those zones, or without one, to all. It is isolated only once that has lasted 150 ms, which
a silent partition takes anyway.

**Cost.** An isolated node tries all nodes of the other zones every 50 ms.

**Test.** `TestNodeWhoseGroupPeersAreDownIsIsolatedOnlyWithoutAnyOtherPeer` failed before.
