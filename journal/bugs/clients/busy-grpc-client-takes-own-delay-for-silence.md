# A busy client took its own delay for silence

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** With `DisableDirectStream`, one processor and 60 busy goroutines, a client closed a healthy connection, had ambiguous commits and never connected again.

**Cause.** A message passes several goroutines of gRPC, and waits in the run queue for each. The ticks that measure silence did not wait there, and a handshake's timeout was elapsed time.

**Fix.** Each tick passes the run queue too, and a handshake's timeout is counted in ticks.

**Test.** `TestRunQueueOfABusyProcessIsNoSilence` failed in both cases before. The finder's script passes.

**Cost.** A saturated client fails over later.
