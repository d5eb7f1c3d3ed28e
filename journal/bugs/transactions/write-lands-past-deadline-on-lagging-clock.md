# A write landed past its deadline on a lagging clock

**Found by** a model that wrote none of the code, testing ambiguous commits on real processes.

**Symptom.** Twelve puts on a slow link returned as ambiguous. Another client read none of them, and five seconds later all.

**Cause.** The client waits for the deadline on the coordinator's clock, but the leaseholder checks its own. A frame raises a clock only to its send time, so after a step, the receiver lags by the link's delay.
The step was the coordinator's quick restart, or downtime that the others did not count while cluster time led wall time.

**Fix.** That lag is at most the age of the latest heartbeat that the coordinator has answered: the reply has every earlier step, and a frame with a later one is younger. Nodes without heartbeats exchange a
clock probe each second. A leaseholder answers a write whose deadline is nearer than that age with a probe, also through a relay, and the coordinator sends the echo and the write again. A refusal would have to be final.

| Failed attempt | Why |
|---|---|
| The least round trip of 10 s | It preceded the step of a quick restart |
| The duration of the latest round trip | It bounded nothing if the step followed it, or without heartbeats |
| Probes only on demand | A first write and a lease transfer took another round trip |
| Give clients only a time that the peers have confirmed (not built) | A peer that then restarts loses its downtime |
| Let a read carry the reader's time (not built) | Another client has that time from the lagging nodes |

**Cost.** Each node sends one probe per second to each that shares no group with it. A write takes another round trip if its remaining time is below that age, which is up to a round trip plus 50 ms, or plus 1 s without heartbeats.

**Tests.** `TestLeaseholderWithALaggingClockAcceptsNoWritePastItsDeadline` failed before, and `TestLeaseholderWithoutARecentRoundTripAcceptsNoWritePastItsDeadline` with the second attempt.

## Not covered

**The clocks of the leaseholder and all that it hears are frozen while the write is in transit.** `TestLeaseholderWithAFrozenClockAcceptsNoWritePastItsDeadline` is an expected failure.
`GetOutcome` and the reads of the same `DB` stay final, because they abort the transaction.

Those nodes see the same messages at the same clock readings as without the freeze, when a read merely arrives just before a timely write. To tell the two apart, they would have to ask a process that
was not frozen, and only the writer's client is certain to be one. Every commit to a recently read key would then need a second round, to its client.

`spec/frozenclock` checks that argument without a protocol. In 15,576 executions in which the client still waits and its write arrives after a read, the cluster can
exclude an earlier report of ambiguity in exactly the 4,129 with a round trip to the client after that read. In the other 11,447, it must abort a timely
transfer or risk this answer. A unary gRPC caller cannot be asked at all. So the entry is now an inherent limit of a commit in one round trip.

The model bounds no delay. A read that first waited longer than any timely write's transit would tell the cases apart, but the cluster accepts a write for its whole timeout. That was not built.
