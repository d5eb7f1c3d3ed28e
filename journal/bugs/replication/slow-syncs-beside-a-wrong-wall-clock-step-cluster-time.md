# Slow syncs beside one wrong wall clock stepped cluster time

**Found by** a model that wrote none of the code, as a lead from reading [the wait at a restart](restart-on-slow-disks-steps-cluster-time.md). v0.2.1 has it.

**Symptom.** In a test of three trackers, all restarted after syncs of 4 s. With one wall clock 6 s or 1 h behind, cluster time skipped 7.9 s, and no node recorded a step, so the history and outcome retentions lost that time.
With one that was 2.5 s ahead it skipped 2.5 s. With one that jumped 1 h ahead at the restart it skipped 8.7 s. By the code, expiry discounted the skipped time only if that clock was behind.
It was not run on processes, because an injected clock offset ends with its process.

**Cause.** The node with the wrong clock waited too briefly, or not at all. Its cluster time ran on from its ceiling while the others waited, and they adopted it as they would after downtime.

**Fix.** The wait subtracts the stored lead of the wall clock over cluster time, and [the ceiling's own lead](restarts-take-seconds-after-many-crashes.md) bounds it, so a lasting error causes no step.
An error that arises at the restart still does, but the record [has that step](rollback-after-slow-syncs-expires-rows-early.md), so it adds no age.

**Cost.** After slow syncs, a node whose wall clock is behind waits for up to 11 s at its next start, however long it was down.

**Tests.** `TestRestartAfterSlowSyncsBesideAWrongWallClockAddsNoAge` and `TestRestartAfterSlowSyncsWithAWrongWallClockDoesNotAdvanceClusterTime` failed without the fix.
