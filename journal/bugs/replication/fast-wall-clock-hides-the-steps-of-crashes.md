# One fast wall clock after crashes made a new rule expire rows early

**Found by** a model that wrote none of the code, testing clocks. v0.2.0 and v0.2.1 have it.

**Symptom.** Without an expiry rule, three nodes were killed in turn. Then one wall clock jumped ahead, and a rule of 40 s deleted 22 of 36 rows up to 2.4 s early.

**Cause.** Such steps were not stored, so a node [discounted the lead of cluster time](rows-expire-early-after-repeated-crashes.md) instead. It measured that lead against the fastest wall clock, so one clock could erase it.

**Fix.** [Every cluster now stores the steps](../backup/restored-rows-expire-early-after-crashes.md), which needs no wall clock. The lead remains for the steps that an earlier release has not stored, or that all nodes forgot at once.
It is measured against the slowest wall clock, which is the one that cluster time follows. It falls only as fast as cluster time absorbs it, so a forward correction of all clocks does not erase it either.

**Rejected.** The median of the zones misses the lead if the cluster has started beside a late clock. Correcting only the lead passed the finder's script, but left backups wrong.

**Cost.** For one age of a rule after a node's start, a wall clock that is or was behind [delays deletions a little](../operations/restarts-suspend-expiry-after-a-clock-correction.md).

**Test.** All cases of `TestWallClocksThatAdvanceHideNoUnobservedLead` failed without the fix. With the finder's script, no row expired early.
