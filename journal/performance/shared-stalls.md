# A stall that all disks share

## Problem

Sixty local nodes share one disk, which has slow phases. In one of them, the slowest 1% of the transfers spent 398 ms in syncs, and another 675 ms in routing and admission.
No node had failed. Other runs fell to a p99 of 5 s and failed transfers.

## Method

`scripts/measure-stall.sh` puts a local cluster into a blkio cgroup, and either blocks its writes or limits their bandwidth. The kernel grants that bandwidth in slices of 100 ms, so a limit
gives syncs of 100 or 200 ms. A throwaway patch logged each node's window, queue, sync times, standing delays, congestion delay and events once per second.
A sweep in virtual time gave 15 nodes complete stalls, stalls that end at different times, equally slow syncs, exponentially distributed syncs, and pauses of two random nodes.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The window followed the round time, a median of finished samples. It then doubled at most once per round time, which had become 500 ms | With syncs of 100 ms, 7,200 requests were queued for 2 s. The slowest 1% spent 531 ms in admission and 306 in syncs | The window makes room at once for the arrivals of three times the sync in progress (`admission/sync_wait.go`) |
| The congestion delay counted only waits that had ended, so a complete stall left it at zero | Clients went from 6 coordinators to 25, and three stalls of 1.2 s repeated 69,604 calls | It includes the peak lag that two zones share |
| The durable ceiling led by the typical sync. One long sync among slow ones let all leases lapse, and a redirected request waited for the ceiling's sync and then for its own | In virtual time, a stall of 900 ms among syncs of 80 ms caused 13,253 redirects | The ceiling leads by the congestion delay |
| A node's median sync rose before its peers' reports did | With equal syncs of 200 ms, 4 of 15 nodes reported a slow disk. Each move of a lease then took 1.5 s | The limit of a slow disk includes the congestion delay |

## Each change's own gain

In virtual time, with the tests of `simulation/shared_stall_test.go`. Each row depends on one change.

| Change | Case | Before | After |
|---|---|--:|--:|
| The window | 4,000 transfers/s through one node, and syncs that rise to 200 ms: p95 | 596 ms | Under 450 ms |
| The congestion delay | A stall of 1.5 s: repeated calls; the load that a coordinator with a queue reports | 3,226; 306% | 0; under 100% |
| The ceiling | The stall among slow syncs: redirects | 13,253 | 0 |
| The limit of a slow disk | Syncs of 83 to 500 ms for 5 s: p99; moved leases | 1,870 ms; 6 | 697 ms; 0 |

## Real processes

The first three changes together, on 30 nodes at 20,000 transfers/s, without PGO, on a machine with other work. These are single runs.

| Fault | Version | p99, ms | Syncs of the slowest 1%, ms | Ratio | Repeated calls | Moved leases |
|---|---|--:|--:|--:|--:|--:|
| 100 MiB/s for 12 s | b943da1c | 794 | 306 | 2.6 | 2 | 0 |
| | b2540858 | 413 | 381 | **1.08** | 0 | 0 |
| Three stalls of 1.2 s | b943da1c | 1,434 | 805 | 1.8 | 69,604 | 0 |
| | b2540858 | 1,353 | 625 | 2.2 | 735 | 18 |

No transfer failed. In the last row, the p99 is 1.13 times the stall, but the trace counts part of the stall as routing. Its leases moved after one false report of a slow disk, which the fourth change addresses.

### A single stall keeps its queue

The first version opened the window for a whole stall. Those requests end together and in no order, so the oldest may wait for all others, while a queue serves them in the order of arrival.
Since 18a1d989, a sync counts for at most 75 ms or twice the previous one, and the window does not grow beyond that in a stall. At 50 ms, the onset of slow syncs had a p95 of 457 ms in virtual time, above its test's 450.

Nine nodes at 30,000 transfers/s had two stalls of 1.2 s. The runs alternated, on a machine with other work.

| Version | p99, ms | Ratio to the syncs | Failed | Moved leases |
|---|---|---|---|---|
| The window opens for the whole stall | 1,436; 1,246 | 4.4; 1.03 | 2; 0 | 0 |
| 18a1d989 | 1,236; 1,219 | **1.11; 1.05** | 0 | 0 |

The second pair hardly differs, so the other work may explain the first. In a model, the started requests after a stall of 1 s at 10,000/s fell from 8,794 to under 2,400.

### Not kept: more processors for the generator

The generator has 5 processors at 50,000/s, which serve about 86,000/s with a backlog. 8a20a2b3 gave it 8 while it had one. Nine nodes on 250 MiB/s then had a p99 of 150 and 166 ms, against 120 and 172 without it,
and ratios of 2.7 and 1.17 against 1.37 and 1.04. The next commit removes it.

## The collapse

`stall=1200` on 60 nodes collapsed in 1 of 9 runs of v0.2.0, with 176,948 failed transfers, and in 1 of 9 of v0.1.1, with 246,852. Both hosts stole CPU time. Six of v0.2.0's later runs had
ratios of 1.14, 1.21, 1.07, 1.07 and 1.07, and one run with 13 lease moves and a p99 of 1,801 ms.

**Reproduction.** Eighteen nodes on 8 cores peak at 33,000 transfers/s, and got 23,000. A throwaway patch logged each process's CPU time, events, windows and queues twice per second, and the last 18 samples of each
node that declared itself slow. A backlog did not raise the cost of a transfer: the cluster drained it at its peak rate, unless a lease moved. In one second after a stall, with elections in progress,
it committed 5,170 transfers beside 2.5 idle cores. The moves came from the backlog itself, [in three ways](../bugs/replication/lease-moves-sustain-a-backlog.md).
A [false overload](../bugs/transactions/expired-read-counts-as-overload.md) then rejected requests that had time left.

The runs alternated, without PGO, on a machine with other work. The second build has all four fixes, with the first version of the jitter limit. They were measured apart only in virtual time.

| Trigger | Build | Failed transfers | Leaders elected | Last failure after the trigger, s | p50 of the first second; of the last, ms |
|---|---|---|---|---|---|
| Three stalls of 1.2 s | v0.2.0 | 67,820; 46,253; 0 | 51, 17, 0 | 4, 4, none | 12, 23, 13; 58, 18, 17 |
| | Fixed | 0 | 0 | None | 14, 18, 18; 31, 30, 12 |
| All nodes pause for 3 s | v0.2.0 | 36,949; 23,998; 42,733 | 38, 8, 40 | 3, 3, 6 | 20, 15, 14; 22, 15, 61 |
| | Fixed | 21,493; 11,132; 32,032 | 0, 5, 17 | 3, 0, 3 | 15, 10, 26; 14, 12, 22 |
| Three times the load for 3 s | v0.2.0 | 36,143; 58,116; 61,964 | 39, 77, 36 | 4, **15**, 7 | 13, 16, 16; 20, **1,401**, 83 |
| | Fixed | 62,424; 51,661; 61,284 | 12, 0, 0 | 5, 3, 4 | 15, 23, 38; 27, 86, 126 |

The last second is 11 s after the stalls, 17 s after the pause and 16 s after the burst. The bold run is the collapse: its median kept rising, with eight nodes reporting jitter.
After the burst, two runs of the fixed build missed twice their first median. They moved no lease and their medians had already risen before the burst, so other work is the probable cause, which was not traced.
A burst of twice the peak must fail requests, and a pause of 3 s leaves too little of a timeout of 5 s for its backlog.

The final build had no quiet run at this size. In 11 runs, other work used the same cores and disk, and took up to 3 cores where that was measured. Three stalls already need the whole peak rate, so every run failed transfers:
22,795 to 229,444, some until their end. Eight elected no leader, and three bursts still had one report of jitter each, with 6 to 14 elections.

Sixty nodes at 50,000/s ran on a quiet machine, with PGO. No run of either build failed a transfer there.

| Run | Build | p99, ms | Ratio to the syncs | Leaders elected | Stolen cores |
|---|---|---|---|---|---|
| `stall=1200` | v0.2.0 | 1,888; 1,316; 1,713 | 257; 1.21; 1,670 | 15, 12, 18 | 0.8, 0.1, 0 |
| | Fixed | 1,281; 1,278; 1,292 | 1.09; 1.08; 1.10 | 0 | 0.1, 0, 0 |
| The same beside processes that take 12% of each core | v0.2.0 | 2,288; 1,412; 1,508 | | 12, 12, 12 | 0.5, 0, 0.2 |
| | Fixed, first version | 1,907; 1,780; 1,513 | | 0 | 0.3, 0.3, 0 |

A transfer took 425 to 441 µs of CPU time before, and 437 to 440 after. The original collapse left no logs, so these are the causes of its reproductions. Its 84 elections and 33 leaders fit them.

| Suspect | Result |
|---|---|
| Repeated calls and recoveries | Up to 11,000 calls/s beside 250,000 others, and they ended with the backlog |
| The nodes' garbage collection | None ran in the reproductions on 18 nodes |
| The client's scan of overdue calls | It runs only for a slow or degraded node, so it follows the false reports. It was not measured |
| Background verification | It continues during a backlog, and took 7% of the nodes' CPU time in a stall. It does not grow with the backlog, and is unchanged |

## What stands in the way

This section describes the state before the fixes of the collapse.

**Sixty nodes miss the target ratio of 1.3.** These are single runs of 2e6a1f9c at 50,000 transfers/s on a quiet machine, with faults for 8 s. No earlier version has a valid run to compare with:
all had a starved generator (see the last wrong guess), or a machine that lacked many of its cores.

| Fault | p99, ms | Syncs, ms | Ratio | Failed | Moved leases | The slowest 1%'s other time, ms |
|---|--:|--:|--:|--:|--:|---|
| 300 MiB/s | 310 | 84 | 3.7 | 0 | 0 | Leaders' loops 115, admission 52, coordinators' loops 47, client 34, pacing 29 |
| Two stalls of 1.2 s | 1,291 | 928 | 1.39 | 0 | 12 | Routing 277, client 85 |

In the stalls, the p99 is 1.08 times their duration, but one node counted as slow and lost its leases. Neither that nor the long batches of the leaders' loops under the limit was traced.

One run of 110 s without an injected fault, with the first three changes, met a slow phase of the real disk. For 12 s its mean sync rose from 21 to 200 ms, with an empty queue, no lapsed lease and no move.
But the commits fell to 41,000/s, and the longest standing delay of a loop rose to 100 ms and then above 300. They kept falling, to 5,000/s, after the syncs had recovered, and **336,645 transfers failed.** The host took 3.8 cores on average
in that run, at unknown times, so the collapse may be a shortage of cores. It may also be the cost of 65,000 started requests. That was not traced.

A pause above 100 ms counts as a failure, by design. With pauses of 20 to 200 ms on 9 nodes, 17f167f2 had a p99 of 111 ms, and elected 10 leaders in 6 s. Nothing here changes that.
A stall of 3 s in virtual time makes its groups count as unavailable after about 2 s, and clients must repeat those requests.

## Costs

- For about 4 s after a stall that two zones share, promises and the timeouts of suspicion are up to 1 s longer. A refused dial and reports of silence end a promise as early as before.
- A node that restarts at once in a congested cluster may step cluster time by up to 1 s more, because its ceiling leads further.
- If a stall outlasts the timeout, the started commits are ambiguous. The window therefore takes the arrivals of at most a quarter of the timeout, and nothing extra once started requests time out.

## Wrong guesses

| Guess | Result |
|---|---|
| A lapsed ceiling redirects the callers of all proposed entries | Their responses come from the followers. Keeping the callers changed 26 redirects to 25, and was not kept |
| The client library costs more per transfer with a backlog | With responses after 500 ms instead of 3.5, the generator needed 58 µs instead of 48. One collection took 138 ms, for 104 MB of stacks |
| The script can use `cluster start` | Its nodes each have a session, and the kernel's autogroups then gave the generator the CPU share of one node. On 60 nodes, the generator's queues were most of the latency, which spoiled every such run. The runs of 30 nodes above had that script too, but spent at most 348 ms in the client, and 17 with the limit |
