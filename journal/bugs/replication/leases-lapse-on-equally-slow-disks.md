# Leases lapsed on equally slow disks

**Found by** the model that fixed [the missing outcomes](../transactions/outcome-never-answers-on-slow-disks.md), which left the lapses open.

**Symptom.** With syncs of 450 ms on all nodes, leases lapsed repeatedly, and `node drain` was refused for a missing leaseholder. At 700 ms, a dead leader had no successor after 10 s.

**Cause.** A record waits for the sync in progress and then for its own. Six constants assumed that this takes no time:

| Constant | Effect |
|---|---|
| The lead of the ceiling | The next ceiling became durable after the clock had passed the previous one |
| The stall timeout | All nodes went silent in turn |
| The vote timeout and the delay between campaigns | Votes split, and a campaign ended the election in progress |
| The transfer timeout, and a former leader's first campaign | A transfer became an election |
| The commit stall timeout | A committing group could count as unavailable |
| One probe interval as a follower's greatest lag | A follower whose syncs had another phase could count as behind |

**Fix.** Each grows by the measured wait, twice the median sync, which lag reports already carried. A sudden stall changes no median, so it is detected as early as before.
A follower may lag no longer than the leader's own wait, so one slow disk is still behind. No answer depends on these durations.

**Failed attempt.** A longer vote timeout alone left split votes, and up to 42 campaigns during one drain.

**Cost.** A restart can advance cluster time by two more syncs. A node whose disk stays slow no longer goes silent repeatedly, and loses its leases only as a slow node.
A candidate of the second rank waits two syncs longer.

**Limit.** Timeouts adapt up to 1 s per sync. An election still takes up to six syncs, during which commits can fail definitely.

**Tests.** `TestLeaseIsContinuousOnEquallySlowDisks`, `TestNodeDrainsOnEquallySlowDisks` and `TestLeaderIsReplacedOnEquallySlowDisks` failed at 450 and 700 ms.
