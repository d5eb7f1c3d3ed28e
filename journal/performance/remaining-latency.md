# What stands between the p99 and its target

The target is one round trip plus a few milliseconds at 50,000 transfers/s, and it is missed on disk. This entry has the measurements that
bound the rest, and the own gain of each design that was proposed for it. [A later entry](the-tail-after-v0.2.0.md#earlier-figures) has the final figures.

## Where the p99 goes

Mean milliseconds of the transfers near the p99, on a quiet machine with 32 AMD EPYC cores. Each row is the run with the median p99 of three.
The stages below 0.15 ms are left out.

| Setting | Commit | p99 | Network | Syncs | Generator and client | Loops: queue and work | Pacing | Locks |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 9 nodes, memory-backed, 6 s | 96e42872 | 6.0 | 2.1 | 0 | 1.8 | 1.0 | 0.4 | 0.4 |
| 9 nodes on disk, 180 s | 6e7ae247 | 14.8 | 2.6 | 8.6 | 1.3 | 1.2 | 0.9 | 0 |
| 60 nodes, memory-backed, 6 s | 96e42872 | 17.0 | 2.2 | 1.1 | 3.4 | 7.3 | 2.8 | 0 |
| 60 nodes on disk, 180 s | 9ba2d7a4 | 278 | 3.4 | 150 | 14 | 20, and 84 in admission and routing | 10 | 0 |

## What stands in the way

| Layout | Bound | Evidence | What would move it |
|---|---|---|---|
| One machine, on disk | **The shared disk's write rate** | The disk has [phases](long-run-tail.md) in which it takes about 420 MiB/s, and the nodes write 430 to 500. Syncs are the largest stage in both rows on disk. The skeleton writes only a log, and still had a p99 of 25 ms in one run of 5 s | Fewer bytes. [Compression](../storage/own-compression-paths.md#entries-from-512-bytes) took them to 8.6 KB per transfer. Three logs, flushes and merges need [5.4](../storage/disk-traffic.md), and most of the difference is the protocol's share of an entry, which only a new format removes |
| 60 nodes on one machine, without the disk | **CPU time** | The nodes use 25 cores and the generator 3, against 15 for the skeleton. Queueing for cores is 7 ms in the loops and 3 at the client, and the pacing follows it | Fewer frames, which cost [19 µs each](cpu-in-small-steps.md#what-bounds-the-rest), mostly in the kernel. No function of the profile has over 2% |
| 9 nodes without the disk | **The generator's cores** | The nodes and the network take 3.9 ms, which is R + 1.6. The other 1.8 ms are in the generator and its client, which share their cores with the nodes' flushes | A generator on another machine |
| 60 separate machines | **The hosts** | A machine lost 0.7 of its 4 cores on average, and the skeleton was [slower than the product](where-the-time-goes.md). An interval of 1 ms gained nothing there, and a coordinator's profile is flat, with 30% in system calls | Machines that keep their cores. None was available, so the product's own share on quiet separate machines is unknown |

## The designs

| Design | State | Own gain |
|---|---|---|
| 1. Pace by spare CPU | Built | [2.1 ms of the p99](pacing-by-queueing.md#the-controller-by-itself) of 60 nodes at 10,000/s, for twice the CPU time. None is shown at 50,000/s |
| 2. Resolve by batch | Not built. Bounded by an incorrect variant that does less | With design 3, [at most 8% of a node's CPU time](work-per-transfer.md). By the profile, 2% alone, and 0.3 KB of the disk's bytes |
| 3. Followers build no locks | The same | [At most 2%](cpu-in-small-steps.md#not-kept) of the CPU time for three quarters of the keys. The follower's loop is at most 0.2 ms of the p99 on 9 nodes |
| 4. One log per triple | Selected by `--groups`, and measured below | 9 to 14% of the p99 on 60 nodes, and a collapse on 9 |
| 5. Nothing long on the loop | Ruled out by a trace | 99% of the loops' time is in [iterations below 500 µs](loop-stalls.md) |
| 6. No collection, and no hand-off | Partly built. The rest is bounded below | At most about 2 ms of the p99, by an earlier commit's runs without any collection |
| 7. Two loops on small machines | Built and reverted | [None](../operations/small-machines.md) |

### One log per triple

`--groups` at a third of the node count gives each triple one group, and so one log. Three alternating memory-backed runs of 6 s at 96e42872, with 50,000 transfers/s:

| Nodes | Groups | p50, ms | p99, ms | CPU per transfer, µs | Failed |
|--:|--:|---|---|---|---|
| 60 | 120 | 8.8, 8.0, 8.4 | 18.4, 16.0, 17.0 | 483, 501, 506 | 0 |
| 60 | 20 | 7.7, 7.1, 7.8 | 15.9, 13.8, 15.5 | 488, 495, 488 | 0 |
| 9 | 18 | 3.7, 3.9, 3.8 | 5.3, 6.7, 6.0 | 401, 404, 402 | 0 |
| 9 | 3 | 7.7, 32, 159 | 53, 636, 5,001 | 239, 209, 211 | 0, 0, 13,979 |

One group runs on one loop, which saturates at about 16,000 transfers/s per triple. So the default stays: a large cluster would gain 2 ms, and lose the second loop of each leader and the
nodes over which a busy triple can spread its leases. The design's other form, entries that carry all groups of a loop, was not built. It keeps two loops per node, so it merges fewer
entries than 20 groups do, and should gain less than they did.

### No collection, and no hand-off

| Part | State | Measurement |
|---|---|---|
| Less garbage, and a larger headroom | [Built](loop-stalls.md#collections) | Less garbage alone gained nothing |
| No collection at all | Bounded with `GOGC=off` | 9.5 and 8.6 ms against 11.6 and 10.8, in the quiet pairs at 91d44bd1, when every node still collected once in 25 s |
| How often a node still collects | Counted at 6e7ae247 | 14 to 16 times in its first 175 s at 50,000/s, its start included, against 19 to 22 for ffcd78c. The runs with `GOGC=off` were not repeated |
| A node that allocates nothing | Not built | At 10,000 transfers/s, one of 3 nodes allocates 7 MB/s. The largest of its sources has 6%, and the largest 40 have 74%, among them Pebble, etcd raft and the Protocol Buffers runtime |
| No hand-off for a sync | [Built](cpu-in-small-steps.md#kept) | 7% of the CPU time of 18 nodes at 1,000/s |
| No hand-off for a response in the Go client | Ruled out by the trace | `client_receive` has the caller's wake-up. It is below 0.05 ms of the median on 9 nodes, and 0.2 to 0.5 ms of the p99 |

## Against ffcd78c

Three alternating runs of 3 minutes on disk at 50,000 transfers/s. The third of 6e7ae247 lasted 5 minutes.

| Nodes | Commit | p99, ms | p99 of ffcd78c | Failed requests | Those of ffcd78c |
|--:|---|---|---|---|---|
| 9 | 6e7ae247 | 11.3, 14.8, 15.9 | 39.3, 33.9, 27.6 | 0 | 0 |
| 60 | 9ba2d7a4 | 509, 122, 278 | 391, 850, 360 | 0 | 266, 10,955, 0 |

The ranges of 60 nodes overlap, so they show no gain in the p99. Both commits wrote 85 to 88 GiB there, so compression does not relieve that setting; why was not traced.

## Against the first working version

Nine nodes on disk with 200,000 accounts, in three alternating runs of 5 s. The first version cannot reach 50,000 transfers/s. No transfer failed.

| Commit | p50 at 5,000/s, ms | p99, ms | Peak, transfers/s | CPU per transfer at the peak, µs |
|---|---|---|---|---|
| af7bef4 | 11.6, 10.2, 9.9 | 41, 49, 58 | 24,173, 24,300, 24,824 | 505, 505, 488 |
| 9ba2d7a4 | 3.4, 3.4, 3.3 | 4.8, 4.7, 4.4 | 128,319, 129,285, 133,919 | 170, 170, 164 |

## Wrong guesses

- **That the log's compression needed a new format.** Entries could already be compressed, and only a limit kept those of this load from it.
- **That flushes come in bursts on 9 nodes.** They are already paced. On 60 nodes a flush runs at 14 times the rate at which its buffer filled; a slower one keeps more of the log, and was not tried.
- **That the coordinators of separate machines wait for their own pacing.** With an interval of 1 ms, the 6 ms of pacing reappeared in the network and the queues, at 25% more CPU time.
