# Placement

## Problem

Nodes join and leave under load, and leases, bytes and load must end within 15% of even. The obvious balancer moves
single replicas from the fullest node to the emptiest. That destroys what the throughput rests on: three groups share a
triple of nodes, so their messages share frames and a node has four replica peers. The skewed benchmark must also leave
a fresh cluster alone, although its hottest key doubles the load of one of 60 nodes.

## Decisions

**Counts for groups, statistics for ranges.** Where groups and leases are is a function of the directory and the members
alone, and returns an even layout unchanged, so noise cannot move a replica. Statistics only move ranges between groups.
If all groups weigh the same and all nodes have as many, the nodes are even.

**Triples are filled in bundles.** The assignment takes the bundle of three groups that can keep the most replicas,
completes its triple with the nodes that have most room, and repeats. Equal zones always end with two triples per node. A
rule that moved one group at a time to an emptier node was rejected on paper: each join strands single groups on triples
of their own, and nothing gathers them again. The price is copying. In the planner's model, growing from 9 to 18 nodes one
node at a time copied 3.4 times the data, against 1.5 times when all nine join together. Hence the 3 s wait after a join.

**New groups start empty at their final site**, and the rule for uneven weights fills them. Splitting a group in half and
moving one half is optimal only for a doubling; from 9 to 12 nodes it leaves groups of weight 1 and 0.5. With empty groups,
growth by 3, 9 or 21 nodes copies at most 10% more than the new nodes end up holding.

**The plan is not stored.** Destinations and merges are in the planner's memory. A successor sees a temporary group as one
group too many and merges it, so there is no stored plan to go stale. The model test discards the planner at random.

**The system group's leaseholder polls.** Reports in heartbeats would be a second old when an operator asks for a drain.
With a survey, any node can take a fresh one, decide, and change the directory by compare-and-set, which also orders two
concurrent drains.

## Moving ranges without oscillation

| Rule | Result in the model |
|---|---|
| Priorities: load, then bytes, then range count, and no move may push an earlier one over its tolerance | 2 of 12 random scenarios still changed after 1,000 rounds. With one hot span, bytes ended 45% from even, because a node at its load limit could take no cold range |
| Every move must lower one weighted sum of squared deviations, by a margin for noise | 300 of 300 scenarios end. With the hot span, bytes end within 15% |
| The same, but the range count starts no move once there is much data | Leased ranges ended up to 35% from even. Dropped |

A hot key that no split divides is discounted only if it is the hottest on its node. Discounting all of them would leave
two hot keys on one node for good; discounting none would move the hot spot around for ever.

Load splits first applied whenever there were fewer than four ranges per group. With one group per range that is always
true, and an even cluster split its hot ranges. The threshold now counts nodes.

## Replica moves

Repair used to remove the old voter and then promote the learner, and a healthy voter left after the promotion. With two
voters, or with four of which two share a zone, one zone's outage costs the majority. That was rare for repair, but
balancing does it all day, so a move is now one joint change. Direct acknowledgement is off for its two round trips.

A move can be redirected to the node that it was to leave. That node cannot hold the old and the new replica at once, and
removing the old one first meant two voters for a whole copy; the simulation lost a group that way. Listing the old ID again
is unsafe by itself, because a leader with the previous directory may have removed it. The leader therefore commits a change
without effect that records the newer directory version, reports that, and only then does placement list the old voter again.

A new leaseholder answers the probes that it had to refuse just before. In virtual time, the slowest commit during a lease
transfer fell from 14.8–15.1 ms to 10.4–11.1 ms, over five seeds.

A profile of a growing cluster showed 0.3 s of an event loop in one check of a handover's spans, which ran in every batch
while the new target held its election. It now runs once the target is ready.

An ascending key sequence puts half of the benchmark's writes on one group, and no placement can divide that. On a
saturated machine, `sequential` reached 58%, 71% and 123% of `spread` in three alternations, which decides nothing. On a quiet
one it reaches 63%. The first guess was the 34 to 93 directory changes that follow the tail, but with placement paused the
rate was the same: 46,666/s. The profile of the hot leaseholder is flat: evaluation 36% of its loop, apply 25%, decoding 10%.
Not tried: hashing a hot tail over several groups, which would make every scan of it a merge.

On the shared machine, the p99 during growth was once 389 ms against 14. On a quieter one it was 2.1 to 2.6 times the steady value.

## What the tests found

| Finding | Cause |
|---|---|
| Followers of an idle group never applied its last entry | A probe ran just before the proposal, and the leader then stopped ticking |
| 1% of the seeds never converged | The leader waited for the old voter to be listed again, and placement waited for the leader to promote a learner in another zone |
| A node that returned first from a zone outage got the whole zone's replicas | The repair delay ran while nothing could be repaired |
| A new node did not take over a lost zone of three | The limit that fixed the previous row counted the dead nodes |
| Small groups moved for over a minute | The rate limit charged every chunk as a full one |
| The leader's crash right after a move could leave a group without a majority (found by reasoning, then scripted) | The old voter had deleted itself while the followers were still in the joint configuration |
| An outgoing voter that won an election could commit its own removal and keep its followers' support | Stepping down on removal does not end the followers' promises |
| Repair ignored a group with two live voters | It counted the listed replicas, of which one was a dead learner |
