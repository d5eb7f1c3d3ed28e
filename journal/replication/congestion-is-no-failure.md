# Congestion is no failure

## Problem

On a host that took cores from the machine, runs at 50,000 transfers/s failed 1,005,206 transfers on 60 nodes, and 206,315 during a growth. Short runs had a p99 of 500 to 1,000 ms.

## Method

A throwaway patch logged each process's CPU time, event counts, admission state and frames by message kind every 250 ms, beside the host's steal time. The host's noise changed within
seconds, so two versions ran **at the same time on the same cores**, each as the other's competitor. A sweep in virtual time paused processes and disks: one node, a zone, two zones, half and all, for 130 to 1,000 ms.

## Causes

A host that steals 1 or 2 cores on average steals 10 to 20 for some seconds. No design serves the whole load then. But with half of its CPU time, a cluster of 60 nodes committed a tenth of its peak.

| Cause | Evidence |
|---|---|
| A backlog made clients use more coordinators. That is [right after a failover](failover-timeline.md#a-killed-zone), but each sends frames to every leaseholder and has a window of its own | From 7 coordinators to 55, and from 1.5 frames per transfer to 15. Without that rule, 42 nodes on 4 cores committed 13,500/s instead of 9,100 |
| A late response started failure detection: heartbeats every 50 ms, probes of each group, pushes, and copies of requests | In the worst run, over 60% of the frames. Their number follows coordinators times leaseholders, not the load |
| Late heartbeats made nodes suspect each other, abort transactions, move leases and hold elections | Up to 122 campaigns and 540 recoveries per second, without a fault |
| After a stall of all processes or disks, each node blamed its peers for it | 20 to 49 campaigns on 15 nodes in virtual time |
| **A deposed leader dropped the Prepares of the entry that it had not proposed yet.** If the same node led again, no router had a reason to repeat them | A pause of 600 ms delayed transfers by 1,496 ms, with the re-send interval of 1 s |

## The rule

A node holds against a peer only the delay that it does not share. The **congestion delay** is 12 times the typical lag above 5 ms that two zones have in common, up to 1 s. It extends each timeout
that starts work because of a suspected failure, and while it lasts, a backlog does not count as a coordinator's load. A node's own stall postpones its deadlines, and a stall of its disk that other zones share does not silence it.

No message changed, and no answer depends on the delay: a longer promise is always safe.

**The cost** is a slower failover in a congested cluster. In virtual time, with nodes that run 2 ms of every 60 and without reports of silence, a zone's power loss delays a transfer by 2.1 s instead of 1.6.

## Results

Sixty memory-backed nodes on 24 shared cores got 37,500 transfers/s, and 144 spinning processes of the nodes' priority left them 3 to 5 cores for 10 s. The generator had a higher priority. Runs alternated, without PGO.

| Version | Commits/s during the shortage | Its worst second | Failed |
|---|---|---|---|
| 96e42872 | 6,190; 10,540; 5,860 | 2,545; 7,963; 1,345 | 292,141; 242,902; 291,899 |
| ac67bc10 | 9,060; 9,520; 9,460 | 5,906; 6,738; 6,879 | 267,533; 264,670; 264,960 |

The old version kept falling in two of three runs, and was ahead in the other. Most failures remain, because the load is four times what those cores serve.

On 32 quiet cores with 60 nodes on disk at 50,000/s, 96 spinning processes for 10 s failed 272,631, 337,533 and 279,698 transfers with 96e42872, and 249,038, 289,252 and 238,623 with ac67bc10. Every ledger was right.
Those runs say less: the generator had the spinners' priority, and in a traced copy it was starved, and shed transfers while the nodes' queues were empty.

Nine nodes on 8 cores at 110,000/s with 1 s timeouts committed 39,600, 40,100 and 42,900/s before, and 38,300, 38,500 and 45,200 after.

On cores that other work shared, `chaos --scenario overload --duration 4s` with 1 s timeouts committed 28% and 41% of its earlier peak in two of ten runs of ac67bc10, which fails its check, and 55 to 117% in the others.
Four runs of 96e42872 had 66 to 99%. Those two were not traced. Six pairs that ran both versions at once on the same cores, with 3 nodes and 1 s timeouts, showed no difference: 16,800 to 20,200/s before, and 18,000 to 20,100 after.

**The parts of the rule were not measured apart,** except for the coordinators above. Each has a test in virtual time. The original run of 3 minutes was not traced itself, so these causes are those of its reproductions.

### What stands in the way

- Under a lasting shortage the windows shrink to about 1,200 requests, and a transfer then costs about 400 µs, against 310 with larger ones. A window that follows the timeouts instead of the delay might close that gap.
- The clock probes between all pairs of nodes are then a fifth of the frames.
- A killed zone of 20 nodes on one machine delays a transfer by 303 to 324 ms, against a target of 250. In a trace at 33,000/s, the kernel closed the sockets after 80 ms, and the elections ended after 120.
  The backlog then saturated the cores for 200 ms. The slowest transfers were nearly all commits that had been sent to a dead coordinator. Their outcome query and their retry each pass through the saturated loops, where nothing has a priority.
- The restart of that zone takes about 3 s of CPU time within 250 ms, on the cores that serve the load. The p99 of that second was 276, 399 and 243 ms, against a steady 27 to 32.

## Separate machines

On 60 machines whose hosts took 0.6 to 1.1 of their 4 cores, the rule cut the recoveries of live transactions at 50,000/s from between 450 and 970 per second to 8.

One closed loop at the peak still had 170,000 pushes/s, twice its commits. Three starved leaseholders are no congestion, but nearly every transfer waits for one, so each pair of nodes spent its whole
budget of 50 pushes/s. That budget is now 5 per second. A push that finds an abandoned transaction still earns two more. The run was not repeated.

## Growth

The growth from 9 to 18 nodes has no collapse of its own: moves raise the CPU time per transfer by up to a half and saturate the disk, so it meets a shortage early. One trace had a second fault.
A node publishes a directory with a new node only after a flush of its store, and cannot respond to that node before. The new node took clients at once, and on a busy disk their transfers waited for up to 2.9 s.
It now reports itself as slow to clients until every peer has replied, for at most 10 s.

## Wrong guesses

| Guess | Result |
|---|---|
| The failover after 100 ms of silence starts the collapse | One node's pause of 130 to 1,000 ms costs 121 ms in virtual time. Under steal that timeout grows with the jitter, and the elections came from expired promises |
| Admission shrinks the window for a delay that no window cures | A least window of 500 per loop took 42 nodes from 9,100/s to 3,100. One of 1,500 took them from 13,500 to 6,500, even with few coordinators: commits then time out after they have taken locks |
| Nine nodes collapse too, because their cost rose from 120 to 220 µs per transfer under overload | A profile showed the first flushes, which began then |
| The delay can follow the lag without memory | It fell to zero for single seconds, and each time the coordinators tripled. It now decays |
| The congestion delay covers a stall of all disks | Its samples are those that have completed. That rule uses the peers' peak lag |
