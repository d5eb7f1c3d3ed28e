# Event loops, and the work after the baseline

All figures are from 32-core AMD EPYC virtual machines. Unless a row says that runs alternated, it is one exploratory run
per variant, good for a direction and not for a ratio.

## The baseline

The first complete version has the tag `baseline`: commit `af7bef45d70bb710af4343c22dcab429e8b110f8`. It peaked at
20,400, 23,200 and 20,000 transfers/s on 9 nodes in 5-second runs, at 20,600, 21,600 and 23,800 with one fee account,
and at 8,800, 14,500 and 15,100 on 60 nodes. With 20 ms of zone delay its commit p50 was 86.8 ms against 166.9 ms for
`two-round`.

Alternating runs of `bench --local` on 9 nodes, 10 seconds each:

| Figure | `baseline` | 4f2243c | Ratio of medians |
|---|---|---|---|
| Peak transfers/s | 24,000, 27,000, 27,800 | 63,900, 80,300, 82,000 | 2.97 |
| CPU per transfer, µs | 557, 483, 469 | 302, 252, 247 | 0.52 |
| Commit p50 at 200/s, uniform, ms | 6.80, 6.52, 6.47 | 4.30, 4.15, 4.02 | 0.64 |
| Commit p99 at 200/s, uniform, ms | 9.0, 9.1, 8.2 | 8.4, 12.2, 7.7 | no measurable change |

The first peak run on a fresh machine is 20 to 30% slower than the next ones, probably because the host has yet to back
the guest's memory.

## What the machine charges

| Action | Cost |
|---|---|
| Waking a sleeping thread | 50 µs of CPU, 70 µs of latency |
| A timed sleep | 37 µs of CPU |
| A loopback send with no sleeping reader | 5 µs |
| A memory access beyond the L2 cache | 200 to 520 ns |

The design follows from these: wake few threads, and touch few cache lines per transfer.

## Attempts

| Change | Result | Kept |
|---|---|---|
| Direct acknowledgement | Commit p50 at 1 ms: 7.35, 7.37, 7.03 to 5.24, 5.06, 4.89 ms. At 20 ms: 86.8 to 42.5 ms | yes |
| A write buffer in place of Pebble's memtable | Store CPU per transfer: 312 to 105 µs ([storage-engine.md](../storage/storage-engine.md)) | yes |
| Loops read their own sockets | The first version held its processor while parked and starved the runtime's poller: R rose to 5.9 ms. It yields after each park | yes |
| A direct client stream | Removes gRPC's goroutine hand-offs, about 15% of node CPU | yes |
| Pooled requests, and locks kept encoded | 403 to 319 µs per transfer; 28,800 to 38,300/s with one loop per node | yes |
| Spinning before a park | 1.5 ms was worse than 50 µs | 50 µs |
| A connection per destination loop | No better than one per source loop | no |
| Three loops per node instead of the default | 70,000/s against 80,800/s | no |
| Profile-guided build | 84,500, 77,600, 83,800/s against 81,700, 82,300, 82,300/s | no |
| A minimum interval between batches | 60 nodes at 5,000/s: p50 41.7 ms without, 17.5 ms with 2 ms, 39 ms with 6 ms. Peak: 32,000, 36,000, 42,000/s | when nodes share cores |
| A `GOMAXPROCS` limit in the generator | Halves its CPU | yes |
| Lock holders in a linked list | One fee account: 50,800, 49,600, 53,400 to 62,100, 62,700, 63,300/s, in separate sets of runs | yes |

One fee account now commits 79% of the peak without it. The profile shows no code specific to counters above 1%; the
transfer has one more key and usually one more group. The ratio depends on the closed loop's concurrency: one set of
runs gave 81% with the default 4,608 clients, 84% with 2,304 and 88% with 1,500.

## Layout: a few groups per node

A transfer touches 4 to 12 ranges. With one group per range, nearly every write has its own entry, append message and
acknowledgement. With a few groups per node, concurrent transfers share them. One group per range costs five times the
CPU per transfer on 9 nodes (1,300 against 250 µs) and four times on 60 (2,200 against 570 µs), and peak throughput falls
in proportion. Failover and recovery times were about the same in both. The default is therefore a few groups per node.
Its price is that moving a range needs a handover between groups.

## Overload

1. A fixed admission limit let 60 slow nodes queue more work than any timeout allows.
2. Adapting the limit to the fastest commit of an interval failed, because a few fast commits hid a standing queue. The
   scenario committed 31% and 64% of peak in the two layouts. The limit now follows the median.
3. The client queued calls until they had expired, so it got `MaxConcurrentCalls`.
4. A goroutine dump of a collapsed run had 56,000 goroutines waiting to settle ambiguous commits: every read of a hot key
   started its own. One goroutine now serves all readers. At 120,000/s offered: 19,100 to 30,300/s.
5. The generator fell 8 seconds behind and sent requests with no time left. It now drops late arrivals. Ambiguous
   transfers fell from tens of thousands to 390.
6. Throttling new calls in the client while nodes keep refusing them showed no gain in alternating runs: 77%, 98% and 96%
   of peak against 91%, 101% and 96% without. It was not kept.

In `chaos`, the generator takes its cores from the nodes, and needs several times more at three times the peak.

## Separate machines

- Power loss, at 30faea5: 9 nodes at 3,000/s for 75 s, with one node, one zone and twice all nodes cut off.
  215,574 transfers committed, 248 ambiguous ones were settled, and the check found no violation.
- On 15 machines of 8 cores, the virtual network's packet rate is the limit. 60 nodes reach about 13,000/s without a batch
  interval and hold 50,000/s with 10 ms (p50 63 to 80 ms, p99 136 to 284 ms). 15 nodes with 1 ms hold 50,000/s (p50 about
  30 ms, p99 about 90 ms) and peak near 63,000/s.

## Checks of fc57df8

- One 5-second peak run each on the development machine: 14,100/s on 9 nodes with 20,000 groups, 38,400/s on 60 nodes and
  7,500/s on 60 nodes with 20,000 groups. The last is below the 10,400 to 12,600 of 4f2243c on the benchmark machine,
  where the overload scenario later measured 10,700 to 12,400.
- `overload` in the default layout committed 68%, 75% and 78% of peak in three runs, and over 90% in five.
- On 2 cores, the overload test failed once: its 1-second closed loop measured 1,650/s, and the cluster kept up with
  three times that. The scenario now repeats the open loop from the higher throughput; it then passed 15 of 15 runs.

## The tail at 50,000 transfers/s

At fc57df8, 9 nodes had a p50 of 13 to 17 ms and a p99 of 60 to 70 ms, against a target of R + 3 ms, about 5.7 ms. The
rows below are single runs of 6 to 12 s with 200,000 accounts, on a fresh benchmark machine per block. Machines differ,
and other tenants stole up to five cores at times, which alone moved the p99 from 30 to 100 ms. So compare only within a
block. [measurements.md](measurements.md) has the alternating runs.

### The floor

A spinning thread on each of 18 cores never lost a millisecond, so the machine itself is quiet. Nine writers on its disk
sync in 0.45 ms at the median and 1.4 ms at p99.9, and an entry waits for the running sync before its own. A transfer
waits for about 13 syncs in parallel, so the disk alone puts the p99 near R + 2.5 ms. Loops would have to add nothing.
With the data in memory instead, the p99 was still 22 ms against 28: the disk was not the main cause.

### Scheduling

| Variant | p50, ms | p99, ms |
|---|---|---|
| fc57df8 | 16.7, 13.7 | 71, 62 |
| Spinning for 3 ms, no affinity | 15.8 | 64 |
| A batch interval of 0.2 ms | 14.0 | 55 |
| Loops locked to a core each, all else on the other cores | 8.7 | 29 |
| The same, spinning | 8.6 | 29 |
| Next block: delay at the receiver, no affinity | 12.8 | 61 |
| Loops follow their core without `LockOSThread`; syncs on the shared cores | 7.0 | 29 |
| **The same, with 3 cores for the 9 logs** | 6.6 | 26 |
| 5 cores for the logs | 6.6 | 31 |

This kernel packs woken threads onto busy cores. Two spinning loops even shared one core at 200/s (p50 7.0 ms against
3.9). An earlier attempt had confined each whole process to three cores, which does not separate a loop from its own flush.

The zone delay used to run on the sender's loop, so a frame waited for that loop's batch and then woke the receiver. At
the receiver, R fell from 2.8 or 2.9 to 2.5 to 2.7 ms, and the p50 at 200/s from 4.15 to about 3.9 ms; with dedicated
cores it is 3.5 ms. Spinning for 30 ms gave 3.1 ms, but a p99 of 9 to 11 ms against 5, and 18 busy cores. It is the switch
`--spin-time`.

### Stalls

A throwaway patch logged each loop iteration above 1 ms with its thread's page faults, context switches and collector
phase. Per second, over all 18 loops: collections 180 ms, plain backlog 150, page faults 60, a change of thread at a
yield 65, checkpoints 45. A transfer touches a third of the loops, so 1% of transfers means about 30 ms in total.

An execution trace shows why a collection costs a loop 10 to 20 ms although its pauses are under 1 ms: the runtime
preempts the loop about eight times, and each time it continues on a thread that competes with the mark workers.

| Attempt | Result | Kept |
|---|---|---|
| Reused coordinator buffers, compact counters, ticks that skip young entries, recycled store memory | 46 to 25 kB per transfer, together with pacing; 9.4 to about 4 collections/s. No measurable change of the peak (84,400 against 84,200/s), while splits, placement and garbage collection were added | yes |
| 300 MiB more ballast | p99 130 ms: page faults on the fresh heap | no |
| The same, touched at start | p99 20 against 26 ms, with 400 MB more per node; 26 against 27 in a later block | no |
| 600 MiB and 2 GiB more | 42 to 52 and 346 ms. A collection's cost grows with the heap's spans | no |
| All nodes collect at the same instant, every 4 s | 64 to 70 ms | no |
| Two spare processors instead of five | 24 ms, within the noise | no |
| Equal niceness for nodes and generator; 0.1 ms scheduler slices | 24 and 23 ms against 20 | no |
| Huge pages, in a pointer chase | 234 against 363 ns at 500 MB, and no gain at 20 MB | no |

### Fewer messages

A loop that is never idle batches by itself, so its cycle time is its fixed costs divided by its spare capacity.

| Attempt | Result | Kept |
|---|---|---|
| One entry per group per 0.5 ms | 76,000 to 27,500 entries/s; p50 6.0 to 5.5 ms | |
| One per 1 ms | p50 6.1 to 5.9 ms and p99 26 to 22; peak 86,000 to 95,000/s | yes |
| Resolutions and the leader's copy of an answer share the next frame | Not measured by itself; aimed at 60 nodes | yes |
| The younger of two duplicates is fenced, and aborted locks are freed at proposal | By message count, the older one commits after about 5 ms instead of 11. Without any duplicates the p99 was no lower, so stalls hide the gain | yes |
| Reno instead of the system's BBR | No change on loopback. On separate machines at 10,000/s, p50 40 to 42 ms against 31 with BBR. The code is in 4089c14 | no |
| A TCP acknowledgement forced at every fourth frame | More packets: the kernel left its delayed mode at once | no |
| Delayed mode set again after each frame | 2,000 frames drew 1,250 acknowledgements instead of 2,000. 60 nodes at 45,000/s: 500 against 543 µs per transfer | yes |
| 60 nodes: batch interval 1.9 ms, 10 ms, or growing with the batch | 32,700/s at 778 µs; 49,700/s at 472 µs; 48,500/s at 496 µs, with a p50 of 21 ms at 5,000/s | growing |
| 256 closed-loop clients per node instead of 512 | 88,900/s with 2,000 clients against 70,800 in the longer run before it | yes |

### What remains

The profile is flat. About half of a loop's time is cache misses on state that is 5 to 40 ms old, at 125 to 360 ns each,
and a quarter is system calls. Reaching R + 3 ms would take a commit path without a garbage collector's preemptions, about
half the CPU per transfer, and a disk per node.

## Overload from bulk reads

On 30 machines with a zone down, the benchmark's final check kept the cluster overloaded for more than two minutes, twice.
It had 10,800 reads of 1,000 keys in flight, 270 per node, far below the limit of 4,096 requests. The loops spent 55% of
their time evaluating reads, batches outlasted the transport's 2 s stall timeout, and connections reset. Each reset and each
second re-sent every call: 3,800 re-sends/s per node, on top of the clients' retries. No answer was wrong. The rebalance
scenario under the race detector showed the same pattern on a starved machine, with 92,885 re-sends at 100 requests/s.

| Option | Verdict |
|---|---|
| Fewer concurrent reads in the benchmark | Not tried: it hides the fault, which any reporting job could trigger. |
| Count slow reads as congestion in the adaptive limit | Not tried: a read of an unavailable or locked range is slow on an idle node, and would shed transfers to healthy ranges. |
| Weigh a read by its keys in the request count | Not tried: reads would use up the limit of transfers. |
| A separate limit on the keys of bulk reads, and a doubling re-send interval | Kept. |

The two changes were only measured together. With them, the same run's check finished on all 30 generators, in two runs of
two. The rebalance scenario passed 6 of 6 runs, and 4 of 4 under the race detector, but on quiet machines, so that does not
separate the change from the load. Ten seconds without an answer now cost 3 re-sends instead of 9.

The first run of 50,000 transfers/s with a node and then a zone killed failed 73,998 transfers in the 9 s after the zone's
loss, and the second failed none. Twenty machines are close to their packet limit at that rate; the first run was not profiled.
