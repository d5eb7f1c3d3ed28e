# A rollback of all nodes after slow syncs expired rows early

**Found by** a model that wrote none of the code, testing [the wait at a restart](restart-on-slow-disks-steps-cluster-time.md). v0.2.1 has it.

**Symptom.** All nodes stopped 2 s after syncs of 4 s, and started with v0.2.0. Cluster time began 5.8 s ahead, and 19 of 30 rows expired up to 3 s early.

**Cause.** The stored ceiling leads by two syncs, up to 10.75 s. Releases before v0.2.1 wait for at most 750 ms of that. If all nodes start at their ceilings, none observes the step.

**Fix.** Every release reads the recent steps of cluster time from the node's record, and discounts them from the ages of rows, history and outcomes.
If the ceiling leads by 2.8 s or more, the record now has the step that an immediate start would cause. The ceiling itself stays, so no timestamp can repeat. A crash is covered as well as a clean stop.

| Rejected option | Reason |
|---|---|
| Lower the ceiling at a clean stop, or wait for it | It covers no crash |
| Limit the lead to 2 s | Majorities with slower disks would make commits ambiguous again |
| Keep the rest of the lead in a new field | Earlier releases refuse a longer record. If they ignored it, they would start below timestamps that were issued |
| Drop the step if the node waits | The record has one sum, so the end of the earlier steps is lost. The step also covers [a wall clock that is wrong at the start](slow-syncs-beside-a-wrong-wall-clock-step-cluster-time.md) |

**Cost.** The step counts even if it never happens, because the node waited or was down for long enough. So each restart after syncs of over 1 s
can prolong ages and retention periods by up to 11 s, and these add up within the longest of them. An earlier release still steps cluster time at such a start, which aborts open transactions on running nodes.

**Tests.** `TestRestartWithoutADelayAfterSlowSyncsAddsNoAge` and `TestCeilingAddsItsLeadToAnEarlierStep` failed without the fix. They replace an expected failure that bounded the ceiling's lead, which this fix keeps.
With the finder's script, no row of 30 expired early after SIGTERM or SIGKILL and a start of v0.2.0. The lowest age was 51 s with a rule of 45 s. v0.2.1 beside it deleted 14 early.
