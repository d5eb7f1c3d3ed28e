# Online verification of replicas and routes

## Problem

Earlier builds left [replicas without some rows](../bugs/operations/upgrade-keeps-replica-without-rows.md), and directories that route a range to its former group. Both were silent.
The remedy was three scans with all writers stopped, or a restore. Two expected-failure tests showed them.

## What to compare

| Option | Result |
|---|---|
| A log command at which each replica hashes a snapshot | Not built. A snapshot of a whole group pins its tables for hours at the scrub's pace. One command per page adds a stored format, and work to the apply path |
| Rows below a clock's timestamp | Not built. A lock resolves into a version below any such timestamp, at different times on each replica |
| Rows below the lowest *complete timestamp* of the voters | Chosen. Each replica derives it from its applied log, and collection and snapshots already rely on it. A request keeps no state, and pins tables for one page |

A page uses the highest horizons of the voters, and each voter checks its own again after the read. In an idle group the history horizon passes the last entry, so the floor
is the lower of the two. Replicas with different garbage end a page at different keys. That is no difference: the page is read again up to the lowest end.
The first design read outcomes and changes up to the present. They sort by time, so a slow pass would never have left them under load. A pass now stops at those of its start.

The leaseholder was the obvious owner of a pass, but moving the lease off an incomplete replica would cancel its repair. A pass therefore runs on any node.

## What to repair

| Option | Result |
|---|---|
| Rebuild the minority | Not built. [Two replicas can lack the same rows](../bugs/placement/zone-comparison-empties-the-only-complete-zone.md) |
| The union of all rows | Not built. It restores a row whose deletion the others have collected |
| The union above the history horizon | Safe, but all damage of earlier builds is older than an hour |
| Also older rows, if no replica without them can have collected their deletion | Chosen. `Horizons.Deletion` bounds a store's collected deletions, so a ledger that never deletes needs no operator |

A deletion directly above a version may come from the key list of a snapshot whose source lacked the row. It is not copied without the operator.
An unresolved row moves no lease, because a move to the replica that has it would show a possibly deleted row.

## Routes

A check of each leaseholder against its own directory needs no message, but misses a wrong copy on any other node. One node therefore collects digests from all, and proposes
a full change. It raises a group's generation only once no foreign range is routed to it, because a leaseholder trusts a directory with its generation.
Pausing the sweep of orphaned rows after a finding would be too late. Instead a replica's own spans always protect its rows, unless it has missed a handover.

## Checks

A repair could hide a new replication bug from the simulation's final comparison. Any differing digest without injected damage therefore fails a seed, a script or a chaos run.
Seeds shorten the pauses to between 20 ms and 2 s, so passes overlap faults, handovers and collection. Three in ten then clear a range on one or two replicas.
In the first 45 seeds, four failed because a dead node without replicas made the report incomplete. Such a node is now left out.
Seeds 18000002 and 18000007 of 49d5957e stalled: each retry paused, and then used the horizons from before its pause. Every other retry is now immediate.

The first round after a start read 8 MiB/s, and later ones 2 MiB/s. In profiles of three nodes at 8,000 transfers/s, that round took 4.9 and 7.3% of a node's CPU, mostly in the
write buffer's iterator, and under a tenth of it in SHA-256. At 100 GB it would last for 3.5 hours after each rolling restart. All rounds now read 2 MiB/s; the upgrade from ffcd78c,
after which a difference is likely, has its own `parakv verify` step.

Seeds 101, 177 and 229 of 907ddeab reported unchecked routes. The first guess was that incomplete replicas give up every lease. In fact, the route check skipped
each group with a pending handover, which can wait for its replicas for minutes, and a dead node stretched each attempt to 3 s. It also required groups that placement created meanwhile.
Only a freeze or an accepted handover changes a group's keys, so equal generations are now compared during a handover too, and only the groups of the run's start are required.
Seed 22003091 then showed the other half: a group that placement changed every second was never compared, since its response was 3 s old at each comparison. A run now waits once for a dead node without replicas.
Seeds 18000173 and 18000220 stalled because a pass compared the directory with the voters' generation of one old response, and never asked again.
