# Tests of the client failed in a stalled process

**Found by** a model that repeated the tests under the race detector: `TestClientBehindALoadBalancerLeavesADrainingNodeWithoutFailingItsTransaction` failed 1 of 192 runs.

**Symptom.** With 24 copies on three cores, beside the test of an 11 MiB batch, it failed 13 of 72 runs with an unanswered ping. Five other tests failed too.

**Cause.** An execution trace of one failure showed a garbage collection that parked the allocating goroutines for 4 s, among them gRPC's readers and the fake node.
The silence monitor only counts ticks, so it can continue. Other tests had timeouts as short as 500 ms. Tuning the detector's shadow memory left 12 failures in 72 runs.

**Fix.** Thirty tests run in virtual time on sockets in memory (`runInVirtualTime`), with the same timeouts and assertions. For that, the client has a dial hook,
and each connection has its own pool of calls, because a channel cannot leave its `synctest` bubble.

**Test.** Each passed 72 of 72 runs with 24 copies and the detector, and 360 of 360 without. They caught eight of nine mutants of the client's timing rules.
The ninth removes the last sleep of `waitForOutcome`, whose test has already passed the deadline by then.

**Cost.** A new connection allocates its first calls.

**Not covered.** A gRPC stream cannot report unread bytes, so such a collection in a real client also ends its connection. Its calls then fail over.
