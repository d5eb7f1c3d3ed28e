# Cost that follows the load

## Problem

Nine nodes used 10 cores for 200 transfers/s, and an idle node had 420 to 520 MiB resident. Both were the price of mechanisms
for 50,000 transfers/s that ran at any load: a 1 ms spin after each event, and a heap of 384 MiB that was made resident at the start.
That took 1.6 to 2.2 s of kernel time per node. An idle node also grew, because it collected only every 110 s and first filled its
headroom with garbage to keep it resident. No test noticed, because none asserts a cost.

The machines were AMD EPYC virtual machines. [unproven-mechanisms.md](unproven-mechanisms.md) describes the runs on 8 cores.

## Spinning and cores

A loop is busy while it works for over a fifth of the time. It works for about 4% at 200/s, and for 55% at 50,000/s. A leaky bucket
notices the second load after 29 ms, and its end after 50 ms. Until then a wake-up costs about 70 µs, so a sudden load needs no warning.

`bench --local --rate 200 --skew 0 --duration 4s --accounts 20000` on 32 idle cores, three alternating runs:

| Variant | Cores | Commit p50 above R, ms |
|---|---|---|
| Spin for 1 ms at any traffic (ad0d479) | 10.6, 10.5, 10.3 | 0.63, 0.72, 0.60 |
| Spin for 50 µs at any traffic | 2.84, 2.60, 2.31 | 1.18, 1.01, 0.93 |
| No spin; cores are dedicated only to a busy loop (93d09ef) | 1.83, 1.85, 1.85 | 0.99, 1.06, 0.98 |
| **No spin; cores are dedicated at any traffic** | 1.96, 1.91, 1.86 | 0.92, 0.93, 0.97 |
| No spin, `--share-cores` | 1.85, 1.67, 1.83 | 1.16, 1.11, 1.09 |

The first guess was that cores pay only where spinning does. They save 0.07 ms for 0.07 cores at 200/s, so a node now releases them only
after a second without traffic. It also starts without them, so a restart replays its log on all cores.

The remaining 1.9 cores are mostly system calls and wake-ups. A transfer at this rate shares nothing, and causes about 60 frames and 19 syncs.
An injected zone delay wakes the receiver twice per frame, which a real network does not.

Spinning pays under load. On 8 cores, as a change of the mean ± its standard error:

| Change | Setting | p50 | Typical second's p99 | Cores |
|---|---|---|---|---|
| 50 µs instead of 1 ms on a dedicated core | 3 nodes, 12,000/s, 14 runs | +8 ± 2% | +13 ± 5% | −8% |
| No spin instead of 50 µs on shared cores | 15 nodes, 3,000/s, 7 runs | +6 ± 1% | +5 ± 4% | −8% |
| The same | 15 nodes, 8,000/s, 7 runs | +4 ± 1% | +15 ± 3% | −8% |

The last two rows have the nodes per core of 60 nodes on 32 cores. The expectation was that a spin there only takes the core from another node.

Parking the control loop at once, instead of after 30 ms, avoids the runtime's preemption signals. An idle node then used 0.035 and 0.027
cores instead of 0.039 and 0.035. It was not kept, because heartbeats would depend on the runtime's network poller for that gain.

## The heap

The headroom is now the allocation of about one minute, up to the earlier limit, and `debug.SetGCPercent` applies it. It grows by four times
each allocated byte, so it stays ahead of a sudden load.

| Option | Result |
|---|---|
| Allocate and drop the ballast by load | Not built. A ballast counts only after the next collection, and the runtime clears one in reused memory |
| The large headroom only while a loop is busy | Not built. A lightly loaded follower of a large cluster would collect often, and its pauses delay commits too |
| One minute of all allocation (d202974) | An idle node of a 3-node cluster with 20,000 ranges reached 97 to 106 MiB, because its range statistics allocate 0.6 MB/s |
| **The same above 0.6 MB/s** | 88 to 97 MiB in the first 40 s, then 73 to 76 MiB for 5 minutes, apart from 40 s at up to 93 |

Sorting pointers in `placement.AddStatistics` had already removed 61% of an idle node's allocation.

After 25 s at 4,000 transfers/s, a node had 690 MiB resident, and 100 s later 364 MiB. The heap had fallen from 275 to 69 MiB. The rest was
the version cache (128), the block cache (about 60), the executable (33), the key filter (16) and unflushed rows (14).

## A node's start

A new node now takes 0.16 to 0.19 s of kernel time until 2 s after `init`, instead of 1.6 to 1.7 s. Nodes without dedicated cores, such as 60 on one machine, never had the
resident heap. A restart after a crash with a full log took 1.7 s of CPU, of which 18% were page faults: 58% of those in the log's
replay, which has since got reused buffers, and 31% in the write buffer.
