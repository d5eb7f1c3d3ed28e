# Restored rows expired early if their rule was set after crashes of the source

**Found by** a model that wrote none of the code, testing backups. v0.2.1 has it.

**Symptom.** The source had no rule while its nodes were killed in turn. It then got one of 75 s and was backed up. The restored cluster deleted up to 35 of 58 rows early, the first at 71.3 s.

**Cause.** Without a rule, the steps of failovers were stored only once cluster time had absorbed them, and a restart forgot them. The source [discounted its lead](../replication/rows-expire-early-after-repeated-crashes.md) instead, but a backup gets only the steps.

**Fix.** The leaseholder of the system group stores them at once, with or without a rule.

**Rejected.** Passing the lead to the backup: it depends on the wall clocks, which caused [two](../replication/fast-wall-clock-hides-the-steps-of-crashes.md) further [bugs](../operations/restarts-suspend-expiry-after-a-clock-correction.md).

**Cost.** A failover changes the directory once or twice in every cluster, as it did in those with a rule. That was not measured under load. While an earlier release holds the lease of the system group, the steps still wait.

**Test.** `TestStepsOfFailoversOutlastTheirObserversWithoutARule` failed without the fix. With the finder's script and a lead of 6.1 s, the lowest age of a restored row was 75.8 s.
