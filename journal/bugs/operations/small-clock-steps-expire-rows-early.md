# Small steps of cluster time made rows expire early

**Found by** a model that wrote none of the code, testing expiry.

**Symptom.** After five corrections of 2 s, a rule of 15 s deleted a row after 6 s. A rule that was set after two distant steps counted the
first as age. Each failover also added up to 450 ms.

**Cause.** The nodes kept one sum of steps, ignored those below 2.8 s, and forgot it after the longest retention then in force.

**Fix.** Each node keeps a list of the steps from 10 ms on. A full list combines the two neighbors that cause the least relative delay, so
it forgets nothing. The leaseholder of the system group stores its list in the directory, and a cutoff discounts the steps within the age of
its rule.

**Rejected.** Adding small steps to the one sum: periodic steps would keep it from ever expiring.

**Test.** `TestSmallStepsOfClusterTimeAddNoAge` and `TestRuleThatIsSetAfterTwoDistantStepsDiscountsBoth` failed before. The original script
passes.

A tester of the fix lost a step of 2.5 s in a restart of all nodes, because a cluster without a rule stored only sums from 3 s on. Now every
cluster stores them (`TestRuleThatIsSetAfterASmallStepAndARestartDiscountsTheStep`).

**Cost.** A failover delays expiry by its step, and causes one directory change, which without a rule waits until the step is absorbed. A step is lost if all nodes fail before that change, within
about 0.2 s. Retentions still count the small steps.

That wait lost the steps of failovers if each node restarted before the first rule was set, so rows expired 1 s early. A node that has run for
less than the age of a rule now also discounts the lead over the wall clocks (`TestStepThatNoRunningNodeHasObservedAddsNoAge`).
