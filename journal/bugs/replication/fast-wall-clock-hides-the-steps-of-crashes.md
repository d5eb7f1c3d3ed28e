# One fast wall clock after crashes made a new rule expire rows early

**Found by** a model that wrote none of the code, testing clocks. v0.2.0 and v0.2.1 have it.

**Symptom.** Without an expiry rule, three nodes were killed in turn. Then one wall clock jumped ahead, and a rule of 40 s deleted 22 of 36 rows up to 2.4 s early.

**Cause.** Such steps are not stored, so a node [discounts the lead of cluster time](rows-expire-early-after-repeated-crashes.md) instead. It measured that lead against the fastest wall clock, so one clock could erase it.

**Fix.** It measures against the slowest, which is the one that cluster time follows. Up to one minute of the lead then falls only as fast as cluster time absorbs it, so a forward correction of all clocks does not erase it either.

**Rejected.** The median of the zones misses the lead if the cluster has started beside a late clock. Storing each step at once would add a directory change to every failover of a cluster without rules.

**Cost.** For one age of a rule after a node's start, a wall clock that is behind delays deletions by its error, and after its correction by up to one minute.

**Test.** All cases of `TestWallClocksThatAdvanceHideNoUnobservedLead` failed without the fix. With the finder's script and a lead of 3.9 s, no row expired early.
