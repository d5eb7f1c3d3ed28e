# Few busy links

## Problem

At e58cde6, 60 nodes on 60 machines had a p99 of 100 to 114 ms at 50,000 transfers/s, where a skeleton program with only the
protocol's messages and syncs had 23 to 31. Every node led groups and coordinated, on two loops, so 1,150,000 frames/s went over
all pairs of nodes. On one 32-core machine, 8 to 9% of the transfers failed.

Unless a table says otherwise, a row is one run of 12 s at 50,000/s on 60 virtual machines of 4 cores, with 12 generators on the
coordinators' machines. Times are in ms, from merged histograms. The machines are 2.3 to 3.3 ms apart, and their network is a tunnel
that costs each about 50 µs of CPU per packet. In most runs some machine lost over a core to its host, and that changed from minute
to minute: the skeleton's p99 was between 21 and 58. **Only rows of one table are comparable, and the p50 more than the p99.**

## What a link costs

The first runs used throwaway switches for the layout and the interval. All have 20 leaseholders and an interval of 2 ms.

| Variant | p50 | p99 | Frames/s |
|---|--:|--:|--:|
| One loop, 20 groups | 15.8 | 34 | 336,000 |
| One loop, 120 groups | 14.8 | 32 | 392,000 |
| Later, on noisier hosts: two loops, each with half of the groups | 25.1 | 86 | 535,000 |
| Groups on one loop, coordination on the other | 19.2 | 100 | 390,000 |
| One loop, and no spinning | 19.2 | 49 | 344,000 |
| One loop, an interval of 1 ms | 18.4 | 63 | 410,000 |

Six groups per leaseholder cost nothing here, so the group count stayed, and with it the unit of a move. A second loop cost 6 ms,
because each loop sent its own frames. A layout alone could therefore not fix the default configuration.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Triples | Two per node in small clusters, as before; one at every size | One. With two layouts, every cluster that grows would copy a third of its replicas once. Existing small clusters keep theirs |
| When leases spread | By the loops' busy time; by keys/s; per triple or for the cluster | Keys/s, for the cluster. Busy time rises with the frames that spreading causes, and on shared cores with preemption. One mode keeps the balancing of ranges simple |
| Leaseholders in unequal zones | One per triple; a greedy cover | The cover. Unequal zones have many small triples, and one leaseholder each gave up to 19 of 33 nodes |
| Size of the coordinator set | In the directory, by placement; in each client, from reported loads | In the client. It reacts in 100 ms instead of 7 s, works without the system group, and needs no new directory format |
| Loops | One stripe in large clusters; new stripes by handovers; several loops on one thread | One thread while it suffices. The other two cap a node at one core, or freeze ranges whenever the load changes |
| Alignment of batches | Wall clocks; cluster time | Cluster time. It does not depend on NTP. Syncs fell from 52,000 to 46,000/s, together with a gap between entries |

## Gain of each step

Commit 6dee24d has the environment switches of the first table, and 8108abc those of the second.

| Variant, without spinning unless stated | p50 | p99 | Frames/s |
|---|--:|--:|--:|
| Skeleton | 12.6, 11.8 | 27, 26 | |
| Shards on two threads | 26.4 | 54 | 481,000 |
| **Shards merged** | 20.0, 19.7 | 48, 42 | 348,000, 335,000 |
| The same with dedicated cores, which is the default | 18.0, 17.0 | 40, 36 | 329,000 |
| Merged, and the leaseholder's copies of acknowledgements at most every 10 ms | 19.0 | 39 | 319,000 |
| Merged, cluster time, and two entries per interval at most | 18.8, 19.5 | 41, 43 | 355,000, 308,000 |

| Variant, with dedicated cores | p50 | p99 | Frames/s | Syncs/s |
|---|--:|--:|--:|--:|
| Skeleton | 11.2, 10.5, 13.3 | 22, 21, 29 | | |
| Two entries per interval of 2 ms | 16.2, 16.1 | 34, 36 | 309,000 | 47,000 |
| One entry per interval | 17.0, 16.0, 15.5, 16.8 | 36, 35, 35, 35 | 265,000 | 27,000 |
| **The same with 4 ms** | 14.3 | 26 | 175,000 | 15,000 |
| 2 ms, and a TCP acknowledgement for every frame; none forced | 17.4; 14.1 | 38; 30 | | |
| 2 ms, 9 coordinators; 18 | 15.9; 15.1 | 37; 31 | 215,000; 330,000 | |

I expected 2 ms to be the optimum, from the prototype, and a longer interval only to add its wait. It lowered the p50 too. Forcing
no acknowledgement may be better than forcing every fourth, but one run is within the noise, so that stayed. Connections in both
directions would save most of the remaining acknowledgements, a third of the packets. They were not built.

## The peak

A closed loop with a generator on each of the 60 machines:

| Variant | Transfers/s | Frames/s | Reading |
|---|--:|--:|---|
| Spread leases, two loops, 8 ms | 122,000 | 1,225,000 | The tunnels saturate. 172,000 pushes/s for old locks add to it |
| Gathered leases, two loops, 8 ms | 104,000 | 736,000 | The 20 leaseholders' tunnels saturate first |
| Leases by load, 16 ms | 118,000 | 747,000 | Rounds take 300 to 480 ms on the slowest machines, and 15 elsewhere |
| **32 ms for split loops, and stray messages wait for the link's next batch** | 257,000 to 280,000 in steady seconds | 510,000 | A node uses 1.2 cores, its generator 0.3 and the tunnel 1.3 |

The two changes of the last row were not measured apart. That run averaged only 202,000/s: one virtual machine froze for 2 s while
its node's memory grew by 370 MB, and a closed loop stops behind any one leaseholder.

## Nine machines

The same network limits nine machines at 50,000/s. A round took 15 ms with loops that were not saturated, so the interval now also
follows the queueing in rounds. Frames fell to 38,000/s, and the rate held in runs of 20 s where it had been 46,000/s before. The
p50 stayed near 60 ms, also with a fixed interval of 2 or 4 ms: the tunnel still takes 0.8 cores for 28 MB/s each way, and the four
virtual cores are about 70% busy. **The gain of this rule by itself is not established,** since admission changed in between.

## 60 nodes on one machine

Runs of 10 to 16 s on 32 idle cores. The skeleton had a p50 of 8 to 9 and a p99 of 11 to 17.

| Variant | p50 | p99 | Per-second p99 |
|---|--:|--:|---|
| Layout and coordinators, no pacer in the poller, 2 ms | 36.6 | 291 | 62 to 380 |
| One entry per interval, after half an interval | 23.5 | 318 | 40 to 413 |
| 20 groups | 20.9 | 302 | 28 to 403 |
| `GOGC=off` | 25.2 | 306 | 50 to 464 |
| **4 ms, and paced pre-writing of log segments** | 21.6 | 53 | 36 to 68 |
| The same with 20 groups | 16.3 | 42 | 27 to 76 |

The spikes came every 3 to 4 s. I first suspected Go's collector and the range statistics. Each log grows by 4.3 MB/s, so all 60 nodes
pre-wrote a segment of 16 MiB in the same instant, until the first checkpoint supplied recycled ones. Pacing that removed the spikes,
although the store's changes landed between the two measurements too.

The rest of the gap is CPU time. The nodes use 22 cores, 440 µs per transfer, against 15 for the skeleton. In a profile with 16.8
cores in the loops, sending took 3.5, polling and reading 3.7, apply 2.6, evaluation 2.1 and responses 1.0. No function has over
0.6, and each costs about twice as much as on nine nodes, probably because 60 processes share the caches. A round takes 5.8 ms with a sync of
1.9, and a transfer waits for the slowest of about seven on cores that are 80% busy.

## Faults at 50,000 transfers/s

| Run | Result | Cause and fix |
|---|---|---|
| A node, then a zone killed and restarted, with the old admission | 196,000 failed | [overload-and-deadlines.md](../transactions/overload-and-deadlines.md) |
| With the new admission | 3,969 failed, nearly all after the zone's restart | Its clients returned to nodes whose loops were catching up. A node now reports itself slow until it has caught up |

Two mistakes of method cost time. A script that warmed the machines' memory ended at different times, so their runs did not overlap.
And an early change of the groups' numbering broke dozens of scripted tests that name a group's nodes, so small clusters kept theirs.

## Result

[The benchmarks](../performance/benchmarks-up-to-v0.1.0.md#separate-machines) have the figures of 594ba7e. What remains:

- The p50 on 60 machines is 6 ms above the skeleton's, and the p99 only 2 to 11, because the hosts' noise dominates both tails.
- The peak is bound by packets. Connections in both directions would save about a third of them.
- On nine machines, a coordinator that falls into overload fails transfers while the others have short queues. Fairer windows might close that gap.
- On one machine, the long runs follow the shared disk. A run of 170 s with 1-minute retentions on a machine with other load, but with warm
  memory and no sign of throttling, wrote 450 to 750 MiB/s and had a p99 of 21 ms and no failure. The skeleton writes no tables, so it cannot
  show whether the machine alone is at fault.
