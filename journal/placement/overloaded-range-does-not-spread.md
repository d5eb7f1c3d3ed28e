# An overloaded range that did not spread

**Problem.** With an expiry rule, a cluster whose keys all started in one range had not spread its load after 40 s in two of three runs at 40,000 transfers/s ([expiry.md](../operations/expiry.md#measurements)).

**Reproduction.** Six nodes on three cores: each triple was pinned to one core and the generator to the third, so that spreading doubles the capacity. 6,000 transfers/s spread within 25 s.
At 10,000/s, two of three runs with expiry had not spread after 50 s, and the third took 35 s. One run without expiry took 28 s.

Both suspects were wrong. Copies were quick whenever they began, and expiry only adds the load that tips the nodes over. A log of each planner round and each failed handover showed three causes.

| Cause | Change |
|---|---|
| **The scatter lacked the hottest range.** Its leaseholder had just become slow and had passed its lease on, so that round had no statistics for it. The planner scattered the two light prefixes, even toward that node, and a running scatter pauses all other balancing for up to a minute | A running scatter takes up each hot range that it lacks, and keeps the targets of its other parts |
| **A slow node blocked every handover of its triple.** The hot lease makes its holder slow, moves on, and makes the next node slow. The mark lasts at least 5 s, and doubles at each relapse. So the overload forbade its own remedy | A handover for load is urgent, and ignores that mark. Its followers must still be current, and its freeze still ends after 750 ms. Other handovers keep the rule, because they can wait |
| The planner asked for a handover only if its report showed three current voters in both groups. A saturated follower is current for moments. Light groups also took the hot one as their target first | The planner leaves that check to the leader, which repeats it in each batch. The group with most load to send goes first |

Waiting for complete statistics was rejected by reasoning: an overloaded node may never deliver them.

**Result.** With all three changes, two runs at 10,000/s had spread after 23 and 27 s. They were not timed apart, and the first two and the planner's check each have a test.

The original case, alternating: nine nodes on 32 cores, 40,000 transfers/s, idempotency keys that expire after 10 s, measured from 26 to 38 s.

| Run | cead745a: transfers/s, failed, p99 ms | With the changes |
|---|---|---|
| 1 | 40,248, 10,267, timeouts | 39,846, 0, 40 |
| 2 | 25,940, 173,370, timeouts | 39,849, 0, 25 |
| 3 | 21,609, 211,069, timeouts | 39,933, 0, 18 |

Runs 2 and 3 of cead745a show both main causes: the first scatter added only 35 ranges, and after 16 s no handover was accepted, while a node became slow every few seconds. With the changes,
the cluster carried the whole rate after 16 to 24 s. That build also has the new copies of replicas, which may account for some of that time.

## Idle rules

64 rules of one second on 20,000 ranges kept three idle nodes at 1.48 cores, against 0.08 without rules. Each pass listed all ranges of its group to intersect them with the prefix, ten times per second, rule and group.
A pass now searches the group's range indexes for the prefix: 0.21 cores. What remains is the requests themselves and the refresh of the directory every 20 ms.
