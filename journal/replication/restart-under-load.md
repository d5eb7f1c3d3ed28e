# Restarts and growth under load

Unless a row says otherwise, a figure is one run on six cores of a machine with a load average of 18 to 41, which shows only large effects.

## A returning node beside a saturated leader

Three nodes of two cores run 12,000 transfers/s. One is down for 35 s, and 2 s after its start another is killed. 25,000 to 88,000
transfers failed. The earlier guess was that the catch-up overloads the survivor. Sampling both nodes every second showed the opposite:

| | Survivor | Returning node |
|---|--:|--:|
| Loop busy before the restart, with 3 leases and half of the clients | 55 to 76% | |
| Loop busy after the kill | 93 to 98% | 11 to 43% |
| Leases; transfers coordinated per second after 8 s | 6; 9,000 | 0; 0 to 400 |
| Rows | | 0.6 to 1.5 MB/s |

Two nodes can commit that load, but one cannot. The returning node did too little, for three reasons:

| Cause | Change |
|---|---|
| Clients avoided it until it had all rows, although rows are imported off its loop | It takes clients once it has applied its log |
| A stream's round trip included the wait for the source's loop, so its window stayed at the minimum exactly when relief was needed | The target delay includes both loops' standing delays. A busy source sends two long streams at a time, first for the leases that will move, which bounds its CPU time |
| Leases returned only to the preferred node, which was dead for a third of them | They go to the first candidate that responds |

These were not measured apart. With all three and an absence of 25 s, rows arrived at 44 to 67 MB/s, the first lease moved after 3 s and the
third after 5 s, and no transfer failed. Three concurrent runs of the whole scenario on an idle 32-core machine had no failure, and a p99.9 of 477, 515 and 501 ms.

On slower cores that was not enough. With the survivor's loop 70% busy before the restart, its rounds took 250 to 650 ms after the kill. A loop bounds its
batches, so that wait is in its sockets and not in its standing delay. At a load average of 25 to 52, and with the killed and the returning node on the same cores:

| While the source's loop delay is at least 4 ms | Rows, MB/s | Failed |
|---|--:|--:|
| As above | Mostly below 5 | 32,809; 152,944, many of them before the restart |
| A repair ignores round trips below 1 s | About 8: two chunks per round trip | 23,139; 3,074 |
| Its chunks may also have 8 MiB | 25 to 65 | 28,237; 0 |

Only with the last did leases move before the load ended. The failure counts follow the machine's load more than the variant, and the last two rows were not run on idle cores.

The survivor was also declared slow at times, and let its leases expire. With a zone down, an election needs the vote of its own shard, which can
as well transfer the lease. It now lets them expire only if both other zones respond.

Dropping retained entries early for a follower that needs a snapshot anyway was not built. The node that was just killed is still within the limit, so it gains nothing here.

## The restart of a zone on shared cores

With 60 nodes on 32 cores at 50,000 transfers/s, the restart of 20 nodes failed 303,972 transfers. Over its first 3 s, 70% of all samples were in the
kernel, and 26% in `clear_page_erms`: a virtual machine pays about 11 µs for each page that its host has not backed yet. Each new process had 350 MB
resident after 3 s, for a log of about 40 MB. Pre-writing and snapshots, which had been suspected, played no part.

| Source of new memory | Change |
|---|---|
| The log in the page cache, and copies of each segment, batch and record | Direct reads into two reused buffers |
| The library's probes had up to 1 MiB each, and were repeated for each response to a heartbeat | A probe has 16 KiB while no commit waits for that follower |
| The window of entries grew whatever the follower's backlog | It is 4 KiB while the follower reports one |
| The library read all committed entries, with copies of their data, only to pass on the last index | It gets no data unless it builds an append |

Fifteen nodes at 11,000 transfers/s, in the first second after five of them restart:

| Cumulative step | Allocated by the 5, MB | By the other 10, MB | p99 of the next four seconds, ms |
|---|--:|--:|--:|
| Reused buffers, and pauses of the replay | 1,426 | 1,184 | 457, 350, 154, 108 |
| The follower's backlog limits the window | 1,068 | 1,125 | 246, 469, 73, 74 |
| Short probes | 662 | 247 | 227, 186, 125, 102 |

The steady p99 was 50 to 90 ms. The last change removes 35 of the remaining 130 MB per node, by the allocation profile.

The apply also yields. Three ways were considered:

| Option | Result |
|---|---|
| A low scheduling priority | Not built: a process cannot raise it again, and a descheduled thread delays each stop-the-world |
| A fixed share of the loop | Not built: it would make a restart on its own machine four times as long |
| A pause of 16 times the time for which a pass was preempted, up to 30 ms | Chosen. It costs nothing on an idle core. Its gain alone was not measured |

A window of 4 KiB first failed `TestPacedCatchUpOutrunsTheLoad`. An append is rounded down to whole entries, which lost more than the window in
each round trip. The remainder now passes to the next append.

**The target is still missed.** Two consecutive runs of the 60 nodes on one idle machine, at 79a1673:

| Run | Steady p99, ms | Failed | Slowest after the restart, ms | p99 of its seconds, ms |
|---|--:|--:|--:|--:|
| The first on a new machine, under a profiler | 350 | 257,539 | The timeout | The timeout |
| The second | 80 | 0 | 1,647 | 139 to 514 |

The likely difference is that the first run had made the host back the memory. In the first, `clear_page_erms` still had 19% of the samples. Most of it was
the replayed entries, which stay in memory until they are applied (12%), and the flushes of the other nodes (11%, with their other work). Applying entries
while reading the log would need no such memory, but would delay the replica's vote by about a second per 50 MB. Reading them from the log again is the remaining option.

On 18 machines of 4 cores at 20,000 transfers/s, no transfer failed. The two seconds after a zone's restart had a p99 of 187 and 124 ms, against 33.

## Growth from 9 to 18 nodes

The p99 rose 2.9 times at 10,000 transfers/s, and stayed there after the last move. So the moves were not the cause. The local cluster had divided the
cores again for 18 nodes, and pinned the nine new loops to cores on which old loops were spinning. Without that the p99 is 11.1 ms against 9.9, and
14.3 ms in its worst 10 s. The failures at 50,000/s had the same setup, and that run was not repeated.

Reading the planner showed a second fault, which its model confirms. Added nodes lower the mean load of a triple at once, so the leases were gathered
while the old triples still had all the load: one node got 86,000 keys/s. They now gather only after the moves.

On separate machines at 20,000/s, the p99 was 45 ms before and 30 to 50 ms during most of the growth, but 189 to 432 ms in six of its first eight seconds.
In a local trace, that is when 18 handovers start at once. One handover per node at a time (3aceb03) shortened their freezes from 83 to about 53 ms,
and the worst second from 254 to 199 ms. But growing from 9 to 30 nodes then copied 16% more than necessary, so it was removed.
