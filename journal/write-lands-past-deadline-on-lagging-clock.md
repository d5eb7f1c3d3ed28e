# A write landed past its deadline on a lagging clock

**Found by** a model that wrote none of the code, testing ambiguous commits on real processes.

**Symptom.** Twelve puts on a slow link returned as ambiguous. Another client read none of them, and five seconds later all.

**Cause.** The client waits for the deadline on the coordinator's clock, but the leaseholder checks its own. A frame raises a clock only to its send time, so after a step, the receiver lags by the link's delay.
The step was the coordinator's quick restart, or downtime that the others did not count while cluster time led wall time.

**Fix.** That lag is at most the latest heartbeat round trip. A leaseholder drops a write whose deadline is nearer than that, as the network could. A refusal would have to be final, and the round trip can shrink.

**Failed attempt.** The least round trip of 10 s passed the finder's first script, but not the quick restart, because it preceded the step.

**Cost.** A write needs one round trip of remaining time at its leaseholder. After a delayed heartbeat reply, one with a short timeout can be dropped.

**Test.** `TestLeaseholderWithALaggingClockAcceptsNoWritePastItsDeadline` failed before.

## Not covered

Each case needs a write that is in transit for its whole timeout. `GetOutcome` and the reads of the same `DB` stay final, because they abort the transaction.

- **The clocks of the leaseholder and all that it hears are frozen meanwhile.** It then sees what it would see had the write been sent after the read, so only a second round could refuse it.
  `TestLeaseholderWithAFrozenClockAcceptsNoWritePastItsDeadline` is an expected failure.
- **The step follows the latest reply, or the two nodes exchange no heartbeats.** The age of the latest answered heartbeat would be a sound bound. That was not built: a first write, a relayed one and one
  with a short timeout would each have to wait for a round trip to the coordinator.
