# A pause did not stop a rebalance

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** After `placement set --paused`, 34 of 36 replica copies still started.

**Cause.** The planner chooses all destinations at once. A pause stopped only the choice.

**Fix.** A paused planner drops its destinations, and the merges of groups with ranges. It derives the moves of a decommission in each round.

**Test.** `TestPauseStopsARebalanceThatIsUnderWay` failed before, and also requires a balanced layout after the pause. The finder's script passes.

**Cost.** Temporary groups stay until the pause ends.
