# A distant leader held promises without a lease

**Found by** a model that examined the documented blind spots of slow-node detection.

**Symptom.** In the simulation, a node whose frames took 420 ms from its start was elected while one peer was down. After that peer's return, the group still had no leaseholder.

**Cause.** Each promise expired before it arrived, but the followers kept it and elected nobody. The node was alone in its zone, so its link counted as distance and not as slowness.

**Fix.** A node asks for no promise from a peer whose least recent round trip exceeds the lease. Such a promise never supported one, so this has no cost.

**Test.** `TestLeaderWhoseRoundTripsExceedTheLeaseFromItsStartIsReplaced` failed before.

**Not changed.** A shorter delay from the start, a zone that has become more distant, and lag for under a ninth of the time still only affect latency and the placement of leases.
