# A learner behind a slow link was never promoted

**Found by** a model that wrote none of the code, by reading. The simulation reproduced it.

**Symptom and cause.** A promotion needed a lag below 100 ms. With continuous writes and a delay of 150 ms at the receiver, a group kept its dead voter although the copy was complete.

**Fix.** If the outgoing voter is unreachable, a learner with all rows may lag by up to 1 s.

**Test.** `TestLearnerBehindASlowLinkReplacesADeadVoter` failed before the fix.

**Cost.** None measured. A move from a reachable voter still waits for its receiver, because it would otherwise replace a healthy voter with a slow one.
