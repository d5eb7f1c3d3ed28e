# A restart on slow disks stepped cluster time, and rows expired early

**Found by** a model that wrote none of the code, testing [the fix for slow majorities](failover-beside-one-slow-disk-counts-as-unavailable.md), which caused it. No release has it.

**Symptom.** After syncs of 4 s, all nodes restarted with cluster time 5.8 s ahead, and 33 of 48 rows expired up to 3 s early. The restart of one such node aborted open transactions on the others.

**Cause.** The durable clock ceiling now leads by two syncs of up to 5 s each, but a restart waited for at most 750 ms. If all nodes start at their ceilings, none observes the step.

**Fix.** A restart waits for the whole lead of its ceiling over the wall clock if failovers cannot explain that, but slow syncs can: from 2.75 to 12.75 s. Smaller steps are discounted as before.

**Rejected.** Storing the ceiling's own lead would be exact, but changes a format. Discounting a larger step in expiry would leave the aborts.

**Test.** `TestRestartAfterSlowSyncsDoesNotAdvanceClusterTime` failed without it. Both scripts of the finder pass.

**Cost.** A node whose wall clock is 2 to 12 s behind cluster time also waits that long at each start. With a wall clock that is further behind, slow syncs can still step cluster time.

## A rollback

A model that wrote none of the code stopped all nodes 2 s after such syncs, and started v0.2.0, which does not wait: 19 of 30 rows expired up to 3 s early. That is open, and no fix was tried.
A clean stop could wait for its ceiling, but a crash cannot. Limiting the lead to 2 s would make majorities with slower disks ambiguous again, which takes no rollback.

## Repeated crashes

The fix assumes that failovers put cluster time at most 2 s ahead. A model that wrote none of the code showed that they do not: a restarted node forgets the earlier steps, so each crash adds 0.3 s.
From about the ninth, a start takes 3 to 5 s instead of 1. That is open. The fix stays, because the bug before it deleted rows early. Storing the steps' sum, or the ceiling's own lead, would end it.
The same assumption [expired rows early](rows-expire-early-after-repeated-crashes.md).
