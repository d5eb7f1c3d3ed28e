# A long transaction committed after the deadline of its context

Found by a model that wrote none of the code, following up suspected wrong answers.

**Symptom.** After several restarts, a transaction with a context of 160 s committed after a read that began 100 ms past that deadline.

**Cause.** Restarts put cluster time ahead of wall time, and it then runs 1% slow. The client allowed for that in its reading of the clock, but added the remaining time unscaled.
A node did the same for the IDs that it creates.

**Fix.** Both use `GetMinClusterDuration`, which is 98% of a duration.

**Test.** `TestIDExpiresByItsDeadlineUnderSlowClusterTime` failed before. The finder's script passes.

**Cost.** A transaction times out up to 2% earlier.
