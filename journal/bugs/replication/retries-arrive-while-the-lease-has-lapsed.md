# Retries arrived while the lease had lapsed

**Found by** a model that wrote none of the code, testing the [fix for a congested zone](../placement/congested-zone-serves-no-fresh-read.md). 98315f1 has it too.

**How it showed.** The round trip between three nodes grew to 365 ms. Of 36 gets and 36 puts with a timeout of 10 s, 7 to 24 of each failed, without
an election. One put returned after 72 s. Nothing failed at 355 ms.

**Cause.** A lease lasts 380 ms from its heartbeat, so at 365 ms it is valid for 15 ms of each 50 ms. `handleRequest` and `HandleFreshRead` redirect a request
that arrives in the other 35 ms. The router then probes, and repeats the request as soon as a response reports a valid lease. So the retry arrives one round
trip after an instant with a valid lease. That is 15 ms later in the heartbeat interval, when the lease has lapsed again.

In virtual time, with one get and one put for each of four leaseholders in other zones:

| Round trip | Result |
|---|---|
| 320 ms | All succeed within 0.7 s |
| 335, 345, 355 and 360 ms | All succeed within 1.5 s |
| 365 and 370 ms | All gets fail after 10 s. One put is unavailable after 29 s, and the others are ambiguous after 70 s |
| 375 ms | Three gets and three puts fail |

A leaseholder in the coordinator's zone served within 0.4 s at each of these round trips.

**Fix.** A leaseholder queues requests while its promises have expired, but were valid one round trip ago. It uses the queue of a lease transfer's target,
which is bounded, keeps the order, and is drained at every loss of the leadership. A leader that has lost its promises for good redirects one round trip later than before.

**Tried.** Queueing only fresh reads fixed the gets, and the puts still failed.

**Rejected, without a trial.** A random delay before the router's retry would add up to 50 ms to each failover, and most retries would still miss the lease.
A longer lease moves the affected round trips, and lengthens each failover.

**Test.** `TestLapsingLeaseServesACoordinatorInAnotherZone` was an expected failure at 365 ms, and now also runs at 370 and 375 ms.
On three processes with a round trip of 364 ms, none of 240 gets and transfers failed.
