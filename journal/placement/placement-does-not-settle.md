# Placement that did not settle within a minute

**Problem.** In seed 32000028 of the simulation, the layout still changed 60 s after the last fault. The cluster had grown from 3 nodes to 8, and one group had 112 of the 134 ranges.

The first guess was an oscillation, since the planner made 115 changes in 37 s. A trace of each round showed none: every move reduced the imbalance. The time went into three waits.

| Wait | Time | Change |
|---|---|---|
| A node sent one copy at a time, whatever its size. All 33 temporary groups began at one leaseholder and took up to three copies each, of 100 bytes to 10 KB. A copy takes two rounds of the planner even if it is empty | Over 37 s | A copy counts against the limit by its bytes, from an eighth of a copy up to a whole one at half a second of the copy rate |
| A learner fetched rows from a voter that then left the group. Its node was live, and the destroyed replica answered nothing, so the learner waited for the timeout of the stream. Its group could neither give nor take ranges meanwhile | 30 s | A stream ends once its source has left the membership and has missed a probe |
| The large group moved whole in two zones, and only then gave its ranges away. Sites are assigned by the count of groups, not by their bytes | 14 s, in chunks of 256 bytes | None. It needs a replica move that no planner made, and costs at most one more copy of one group |

With only the first change, applied from the last fault on, the planner's last move came 41 s after that fault. In the planner's model, 128 small ranges of one group spread over 8 nodes within 25 s. Before, the busiest node still had twice its share then.

A source that has left but still answers keeps its stream, because another source would start at the first key.
