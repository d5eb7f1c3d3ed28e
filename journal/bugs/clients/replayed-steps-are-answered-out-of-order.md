# Replayed steps were answered out of order

**Found by** a model that wrote none of the code, as a lead without a script. It was reproduced in the simulation.

**Symptom.** After a transaction had ended, a replayed rollback or first step got its response ahead of an earlier replayed step.

**Cause.** The earlier step waited for the outcome, which decides whether its error is definite. The other two need no outcome.

**Fix.** They queue behind it.

**Test.** `TestReplayedStepsOfAnEndedTransactionAreAnsweredInOrder` failed before the fix.

**Cost.** Those responses wait for the outcome query.
