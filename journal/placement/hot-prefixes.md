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
| On 32 cores, `text` needed 27 s, `sequential` had not finished after 30 s, and on 60 nodes no handover was accepted | One stream per triple, with one chunk in flight to a saturated source, was hardly faster than the data grew. A small cluster now sends one bundle per target leaseholder, and a node receives four copies at once. The trigger also required a group without a lagging follower in every round; that it failed for this reason is an inference |

## Measurements

Closed loop, thousands of transfers per second in the last 10 s of a run that starts with a new cluster. A list has one figure per run.

| Setup | `spread` | `text` | `sequential` | Unsharded |
|---|---|---|---|---|
| 9 nodes on 32 cores, 30 s, one stream per triple (46c05ad) | 65, but 110 in its first 16 s | 48 | 72 | |
| 60 nodes on 32 cores, the same commit | 58 (20 s) | | 27 | |
| 9 nodes on 32 cores, 30 s, smaller bundles (2f20fb1) | 104 | 70, and 91 in the last second | 38 on a starved host | |
| 60 nodes on 32 cores, the same commit | 49 on a starved host | | 43, with the scatter unfinished | |
| 9 machines of 4 cores, one generator | 56 (30 s) | 40 (35 s), 47 (50 s) | 38 (35 s) | 38 (20 s) |
| 9 nodes on 8 cores, 30 s, alternating | 24, 22, 25 | 11, 12, 13 | | |
| The same on another machine | 27, 29 | | 20, 21 | 22, 23 |

**The goals of 90% for `text` and 80% for `sequential` within 30 s are missed in these runs.** The load ends even, within about 15% per node. Three costs remain:

- The split comes about 6 s after the load begins. The planner polls every 2 s and gets the statistics that its previous poll started.
  Everything written until then is copied three times, and the three copies of a bundle follow one another. A run copied 0.3 to 0.9 GB.
- Where all nodes share few cores, CPU time is the limit whatever the placement, so a scatter only adds work, and the unsharded layout is faster.
  At 5,000 transfers/s on 8 cores, the p99 rose from 12 ms to between 42 and 432 ms for 11 s, without a failure.
- Text keys cost more after the scatter too. The write buffer sorts by the first 8 bytes of a key, which `balance/` and `request/` fill,
  so each comparison follows two pointers. That is about 10% of the nodes' CPU time.

Not tried: statistics that are fresh at each poll, copying to all three replicas at once, and sort keys that skip a common prefix.

## Time-ordered keys

Hashing a hot tail inside the cluster would make every scan of it a merge, for every user, and ranges would no longer be spans. A client
helper changes no protocol, and its cost is visible where it is used. The shard follows the prefix instead of preceding it: a leading shard
byte would fit the ranges of a new cluster at once, but no prefix scan, export or deletion would find the table. The shard is a CRC-32 of the
suffix, so that a lookup needs one key and other languages can compute it.

A transaction scans its shards one after another, because its stream has one read in flight. That is a round trip per shard, and is not solved.
