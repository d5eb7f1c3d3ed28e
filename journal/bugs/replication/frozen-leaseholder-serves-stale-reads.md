# A leaseholder that is frozen with its clock served stale reads

**Found by** a model that read the journal and the docs for known ways to answer wrongly. The docs listed it as an assumption, and no run had shown it.

**How it showed.** The simulation's new `PauseWithClock` stops a node and its monotonic clock. A successor commits `bob=200`. The node then
resumes without contact to its peers, and its own clients get `bob=100` from gets and scans, and `KEY_EXISTS` for a deleted key.

**Cause.** A fresh read rested on the leaseholder's measurement of 380 ms alone.

**Fix.** A fresh read waits at the leaseholder until a majority of each configuration has confirmed the term, in response to a
`LeaseQuery` that left after the read arrived. All reads of a batch of events share the query, and a lost one is replaced after 100 ms.
The request waits, and not its response, so no result is held in memory.

| Answer | Why it is right after a freeze |
|---|---|
| Fresh gets and scans, the clocks of a snapshot, `inspect` | The query |
| A failed condition with a fence | The fence is committed in the same term |
| A failed condition without one | It carries no value, so the coordinator confirms it with a fresh read |
| Reads, scans and validations at a timestamp | The lease's ceiling. A follower passes it before it votes, which involves no duration |
| `GetOutcome` and recovery | They report a replicated fact, or follow an entry of their own |

**Tests.** `TestFrozenLeaderServesNoStaleGet`, `TestFrozenLeaderServesNoStaleScan` and `TestFrozenLeaderReportsNoStaleFailedCondition` failed before
the fix. The seeds have the fault `pause_with_clock`. No real virtual machine was frozen.

**Rejected.** Confirming through the heartbeats would share one message among all groups, but would add two hops between threads at each node.
A query for reads at a timestamp would add a round trip to each page of a backup, and no safety.

**Cost.** One round trip between zones for each fresh read, and four small messages per group and batch with such reads. In virtual time with a round trip of 2 ms,
a declined transfer takes 7.7 ms, against a limit of 6.6 ms in `TestDuplicateTakesOneRoundAndADeclineTwo`, so that limit rose by the round trip.
A transfer and its duplicate still take one round. `TestShedScanEndsItsPageEarly` spends the read budget with reads at a timestamp,
because fresh ones run in a later batch than its scan.
