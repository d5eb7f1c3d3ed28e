# A restart on slow disks stepped cluster time, and rows expired early

**Found by** a model that wrote none of the code, testing [the fix for slow majorities](failover-beside-one-slow-disk-counts-as-unavailable.md), which caused it. No release has it.

**Symptom.** After syncs of 4 s, all nodes restarted with cluster time 5.8 s ahead, and 33 of 48 rows expired up to 3 s early. The restart of one such node aborted open transactions on the others.

**Cause.** The durable clock ceiling now leads by two syncs of up to 5 s each, but a restart waited for at most 750 ms. If all nodes start at their ceilings, none observes the step.

**Fix.** A restart waits for the whole lead of its ceiling over the wall clock if failovers cannot explain that, but slow syncs can: from 2.75 to 12.75 s. Smaller steps are discounted as before.

**Rejected.** Storing the ceiling's own lead would be exact, but changes a format. Discounting a larger step in expiry would leave the aborts.

**Test.** `TestRestartAfterSlowSyncsDoesNotAdvanceClusterTime` failed without it. Both scripts of the finder pass.

That rule guessed the ceiling's lead from the wall clock, and left three bugs. Each has its own entry:

- [A rollback after slow syncs expired rows early](rollback-after-slow-syncs-expires-rows-early.md)
- [Slow syncs beside one wrong wall clock stepped cluster time](slow-syncs-beside-a-wrong-wall-clock-step-cluster-time.md)
- [Restarts took seconds after many crashes](restarts-take-seconds-after-many-crashes.md)

The same assumption about failovers [expired rows early](rows-expire-early-after-repeated-crashes.md).
