# Range merges

**Problem.** Ranges never merged. A ledger with time-ordered keys and expiry leaves an empty range behind for each 50 MiB that it writes. At 25 MB/s that reaches the limit of a million in 23 days,
and every directory change costs each node time linear in the count.

## The directory

A boundary routes nothing if both sides are in one group, so a merge is a directory change without a replica's help, like a split. What needed care is everything that assumed that boundaries last.

| Assumption | Now |
|---|---|
| A change lists the ranges that differ. A removed one was dropped silently, so the proposer and the other nodes would have had different directories of one version | A range with ID 0 is a tombstone. It sorts and combines with the other entries of several changes, which a separate list would not |
| A record lists one key per range of its directory version, and a recovery widens that key to the boundaries of that version | The merged range keeps the version of its left boundary, so the search stops only at boundaries that have existed throughout. It may find more groups, and never fewer |
| A recovery's directory may be older than the record's, and so had only coarser ranges | It may have finer ones. But the parts were in one group at the merge, which either still has all of them or answers `Moved`. A property test checks that |
| The spans of a pending handover are whole ranges | Neither its source nor its target merges anything |
| A transaction caches the index of each key's range, and a stale one only named a wrong group | A rejection that arrived after a merge read past the end of the routes, and the node stopped. Found by reading, and confirmed by a script. A stale index is now not used at all |
| The repair of a wrong directory reassigns whole ranges | A misrouted range may have merged with its neighbor, so the repair first splits at the bounds that the groups report |

Each boundary has an origin: fixed, by size or by load. Directories of earlier releases cannot tell an operator's boundaries from the others, and their manual said that all would stay, so all are fixed.

## When

**A boundary by load needs evidence that the load has gone elsewhere.** The first design called a range cold below 31 keys/s. Every night would then have merged the parts of `balance/`, which are small,
and every morning would have begun with one overloaded range. A range is now cold by its share of the cluster's load. Below 1,000 keys/s in total, shares are noise, so only boundaries by size are removed.

**The planner keeps the ages, not the leaseholders,** whose estimates start anew after each handover. The first version dropped an age when one report lacked the range, gave a merged range none,
and let balancing move a range until its run was found. Balancing by range count then kept resetting the ages of the very ranges that were about to merge.

| Simulation of 6 nodes, one new range per second, rows that expire after 10 s | Range count | From the last write to one range |
|---|---|---|
| First version | 41 to 57, still rising after 150 s | Over 87 s |
| Ages survive a gap of 10 s and a merge, and balancing skips a range as soon as it and a neighbor are cold | 29 to 36 from 35 s on | Under 60 s |

The three changes were not measured apart.

## Where

Balancing spreads adjacent ranges over all groups, so nearly every merge needs moves first, and each temporary group leaves an entry in the directory for good.

- One temporary group per source group, as in a scatter, would take six per triple. The ranges for another triple therefore first collect in one group of their own triple. In the planner's model,
  512 empty ranges on 30 nodes became one with 9 temporary groups.
- Moving each range as it becomes empty would take one temporary group per range. Moves therefore wait until they remove a sixteenth of the removable boundaries. That share is also the bound on the leftover.
- The target is the group with most of the run's bytes, so an empty range moves to its neighbor, and never the reverse.

In the model, time-ordered keys with expiry kept 9 nodes between 100 and 150 ranges while 585 were created, and each byte was copied 2.2 times. Balancing alone copies a byte twice on three triples.

## Real processes

[benchmarks-up-to-v0.1.0.md](../performance/benchmarks-up-to-v0.1.0.md) has two runs of 20 minutes with expiry. Both used one or three cores of a busy machine, so their latencies mean nothing.

- The first overloaded its cores. Its writer of time-ordered rows commits one batch at a time, so it wrote little and caused only 24 merges. Its range count rose by about ten between minutes 10 and 15, and then stayed within 86 to 89.
  The likely cause is that a range of random keys splits at a peak of its garbage, and never gets small enough to merge. That was not traced.
- The second had the load on the time-ordered rows: 172 merges, and a count between 32 and 46 from the first minute on.
- Mean memory still rose slowly from the third to the last quarter: 511 to 518 MB, and 303 to 313 MB. The budget was 537 MB, so caches were probably still filling, but no heap profile confirms that. Disk use did not rise then.

The random simulation removes boundaries directly in two thirds of its seeds. Its rounds are too short for the planner's delays, so some seeds now wait for the planner's first merge and then run a round of faults. The planner merged ranges in 14 of 200 new seeds, and all 200 passed.
