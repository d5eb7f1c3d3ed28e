# Hot prefixes and time-ordered keys

## Problem

A new cluster divides the binary key space evenly, and the benchmark's keys started with a hash, so every measurement had an even
load. Ordinary keys start with `balance/` or `audit/`. Each such prefix is in one of the 20,000 ranges, and 3 of 9 nodes did all the work.
Placement could fix that only slowly: it waited 10 s, halved a hot range once per round, and moved one part per group and round, each time
after new statistics. Meanwhile the data to copy grew by tens of megabytes per second.

Ascending keys are worse, since no split divides them. `sequential` reached 63% of `spread`.

## Scatter

**One plan from one set of statistics.** Speeding up the existing rule was rejected on paper. After each handover the source and the target
are unmeasured for about a second, and a new leaseholder's first estimate covers only part of a period, so a fast loop would chase its own moves.
A scatter splits at up to 256 quantiles, remembers each part's load, and assigns all parts at once. It is only intent in the planner's memory,
like a merge; a successor falls back on the ordinary rules.

**Every prefix goes to every group.** Giving each group one contiguous slice of the total load needs a quarter of the moves. But audit rows
are larger than balances, so the bytes would diverge and move later, when that is expensive, and the balance would depend on the mix of requests.

**Boundaries from old keys, weights from new ones.** Plain quantiles of a range with an ascending sequence cut the sequence's past into many
parts that never get load again. Each key of the newer half of the sample is therefore rounded down to a key of the older half. An ascending
sequence then looks like one hot key, and a sharded prefix like one key per shard. The sample grew from 2,048 to 8,192 keys per loop, because 256
quantiles of half of the old one rested on 2 to 4 keys each.

## What went wrong

| Finding | Cause and change |
|---|---|
| In the model, a cluster that began with one range was even after 9 s and uneven again at 15 s | Each of its 18 parts had half of a node's share, the threshold, so a second scatter reshuffled everything. A range with over half of the load now gets twice the parts, and a scatter needs an overloaded leaseholder |
| At 3,000 transfers/s the scatter worked at once. In a closed loop, nothing had left the hot triple after 30 s | A move shrinks its messages until the round trip grows by 3 ms at most. A saturated source exceeds that by itself, so the window stayed near 4 KiB. The target is now at least the wait that the loops' delay explains. Every earlier test of moves ran far below the peak |
| In the same runs, 8 of 21 and 14 of 41 handovers were cancelled | A saturated replica took up to 460 ms to confirm a freeze, and the limit was 150 ms |
| A limit of four times the freeze's own commit time did not help | The leader committed in 3 to 20 ms with the faster follower, which says nothing about the slower one. The wait now ends at 150 ms only if a node is suspected, and otherwise at 750 ms |
| With 60 nodes on 6 cores at 2,000 transfers/s, a scatter took 32 s | A group is in one handover at a time, and started 19 temporary groups in turn. It now passes half of its triples to an idle group on the same nodes: 17 s |

## Time-ordered keys

Hashing a hot tail inside the cluster would make every scan of it a merge, for every user, and ranges would no longer be spans. A client
helper changes no protocol, and its cost is visible where it is used. The shard follows the prefix instead of preceding it: a leading shard
byte would fit the ranges of a new cluster at once, but no prefix scan, export or deletion would find the table. The shard is a CRC-32 of the
suffix, so that a lookup needs one key and other languages can compute it.

A transaction scans its shards one after another, because its stream has one read in flight. That is a round trip per shard, and is not solved.
