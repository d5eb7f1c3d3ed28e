# Rows expired early if their rule was set after repeated crashes

**Found by** a model that wrote none of the code, testing restarts. v0.2.0 has it.

**Symptom.** After 27 crashes in 46 s, a new rule of 60 s deleted about 70 of 97 rows up to 5 s early.

**Cause.** Without a rule, no small step of cluster time is stored. A node discounted the lead over the wall clocks for the steps before its start, but at most 2.75 s.
Crashes exceed that, because a restarted node forgets the earlier steps.

**Fix.** It discounts the whole lead.

**Test.** `TestUnobservedLeadCoversALeadBelowAFifthOfTheAge` failed without it. The finder's script passed once, but that run ended with a lead of only 1.3 s, so it shows little.

**Cost.** If the wall clocks were set back, a node deletes rows later by that lead, for one age of the rule after its start.

That cost [was a bug](../operations/restarts-suspend-expiry-after-a-clock-correction.md). The steps are now [always stored](../backup/restored-rows-expire-early-after-crashes.md), and the discount is bounded again.
