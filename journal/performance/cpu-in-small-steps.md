# Less CPU time per transfer, in small steps

## Problem

A transfer cost about 200 µs at the peak of 9 nodes, and the target is 110. [The designs](work-per-transfer.md) that were to halve it had gained nothing that a
noisy machine could resolve. **The steps below add up to 24% at the peak and 14% with small batches, so the target is still missed.**

## Method

Alternating runs resolve about 8% here. So the variants ran [at the same time on the same cores](heap-on-huge-pages.md#method), which resolves 1 to 2%. That page
defines the settings *peak* and *paced*. Cells are the nodes' CPU time per transfer in µs, one value per run. Compare only within a row.

`commitbench` misleads: its 18 loops share one cache, so it showed gains from memory that real processes lacked.

## Where the time goes

Counts per transfer at cead745a, memory-backed, on a 32-core AMD EPYC virtual machine:

| Setting | CPU, µs | Calls | Frames | Entries | Syncs | Questions for a lock's outcome | Generator, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| 9 nodes at their peak | 197 to 208 | 6.7 | 0.9 | 0.07 | 0.11 | 0.74 | 37 |
| 60 nodes at 50,000/s | 444 to 470 | 8.0 | 5.3 to 6.4 | 1.1 to 1.2 | 0.5 to 0.7 | 0.6 | 53 |

The whole processes were profiled in smaller clusters on four cores, in percent of all samples with the generator's. The virtual machine has no counters for cache misses.

| Setting | Apply and the write buffer | Other protocol work of the loops | Sending and starting syncs | Polling and receiving | The store's background work | Go's scheduler |
|---|--:|--:|--:|--:|--:|--:|
| 3 nodes at their peak | 23 | 34 | 2 | 5 | 21 | 3 |
| 24 nodes, 120 groups, 4 ms | 12 | 31 | 14 | 17 | 6 | 9 |

At the peak a transfer has 13 messages and 1 to 3 allocations in `commitbench`. On 3 real nodes at 37cc8f83 it has one system call and 0.4 context switches. So only the work per Prepare and per row counts.
With small batches the frames and wake-ups add as much again: 18 nodes at 2,000/s made 7 system calls and 1.6 context switches per frame.

## Kept

| Step | Commit | Setting | Before | After | Gain |
|---|---|---|--:|--:|--:|
| The codec advances an offset, inlines its readers, and converts a long varint as one word | 043e3ef8 | 3 nodes, 3,000/s | 283 | 278 | 2% |
| A group's transactions are behind an index of 16-byte slots, whose lookups inline | 765a1203 | The same | 278 | 272 | 2% |
| Envelope addresses of fixed size, one lock per frame and loop, a queue per group, a search for ranges without branches, and metrics in stripes. They were not measured apart | 513e5fd3 | Peak | 177, 174 | 170, 164 | 5% |
| | | 3 nodes, 3,000/s | 287 | 286 | None |
| [The heap on huge pages](heap-on-huge-pages.md), and a fallback that ignores preemption | 123c3f58 | Peak | 176; 184 | 161; 178 | 9% and 3% |
| Insertion sort for up to 16 rows of a write buffer | 7482f007 | Peak | | | Under 1%, by the profile |
| A profile-guided build | 9706df70 | Peak; paced | 185; 965 | 174; 943 | 5%; 2% |
| A finished write of the log wakes no unused thread | 37cc8f83 | 18 nodes, 1,000/s | 1,706 | 1,582 | 7% |
| **cead745a against 37cc8f83**, which also has unrelated changes | | Peak | 197, 214, 241 | 151, 159, 183 | **24%** |
| | | 18 nodes, 1,000/s | 1,558, 1,781, 1,777 | 1,347, 1,519, 1,540 | **14%** |

**The profile-guided build** had been rejected for 17 allocations per transfer. They were a single local variable that escaped once its function was inlined. The script that
replaces the profile now runs the test of the allocation budget with it.

**The unused thread** was hidden in "Go's scheduler". While a node's shards shared a thread, the other poller was parked, and still watched the log's completions. Each one woke it
through the runtime's poller, which then started a further thread. 60 nodes at 50,000/s have fewer syncs per frame than this setting, and probably gain half as much.

### Fewer coordinators

Most frames of a large cluster are between a coordinator and a leaseholder or its follower. The pacing spends saved CPU time on a shorter interval, so the gain is in latency.
Cells are p50 / p99 in ms of 60 memory-backed nodes at 50,000/s, in three rounds of 5 s at 513e5fd3. **The host was contended, most of all in the first round.**

| Variant | Round 1 | Round 2 | Round 3 | Frames per transfer in round 3 |
|---|---|---|---|--:|
| cead745a | 47 / 141 | 18.6 / 69 | 15.6 / 42 | 5.3 |
| One coordinator per 4,600 transfers/s | 36 / 125 | 15.0 / 49 | 12.0 / 36 | 6.2 |
| **Per 6,900** (4579e1f8) | 30 / 113 | 11.9 / 40 | 10.4 / 28 | 5.2 |
| Per 9,200 | 33 / 153 | 12.6 / 42 | 10.4 / 26 | 5.3 |
| Per 4,600, with `--groups 20` | 29 / 169 | 11.1 / 30 | 9.4 / 27 | 6.7 |

The second reduction gained nothing more, and leaves a coordinator less reserve. In the same rounds the peak of 9 nodes took 230, 201 and 199 µs against 233, 218 and 203. So the
first three steps may gain less on that processor than the 9% above. **The later steps were not measured on 32 cores.**

## Not kept

| Attempt | Setting | Without | With | Reason |
|---|---|--:|--:|---|
| Followers store an insertion at once and build no lock for it. That is incorrect, and bounds any correct design for three quarters of the keys | Peak; paced | 161; 812 | 159; 793 | At most 2%, since the index became compact |
| Followers apply after 16 ms instead of 4 | Paced, 2 ms | 875 | 862 | 1.5%, and more to apply at a failover |
| Resolutions are collected for 8 ms instead of 2 | The same | 875 | 894 | No gain |
| Entries are never compressed | Peak | 161 | 170 | I expected to save the 3% of the profile. The larger entries cost more in copies |
| Hash tables at most a quarter full, and more prefetching of their slots | Peak | 172, 180 | 172, 179 | No gain |
| The checks of all connections at four common instants per second | 30 nodes, 400/s | 4,231 | 4,188 | 1%, for less exact timeouts |
| One group per node instead of two | 3 nodes with one loop each, at their peak | 166 | 147 | 12%, but a second loop would lead nothing, and the directory does not know a node's loops. `--groups` selects it |

## The seven designs

| Design | Result |
|---|---|
| 1. Pace by spare CPU | [Built](pacing-by-queueing.md) |
| 2. Resolve by batch | Ruled out. Resolutions already share their calls, and longer collection gains nothing. A batch command would save only decoding and lookups, about 2% of the profile. The rest of a resolution stores rows and releases locks |
| 3. Followers build no locks | Ruled out by the first row above, and by [the earlier bound](work-per-transfer.md) of 8% for all keys and both designs |
| 4. One log per triple | Measured with `--groups`: a fifth of the p50 of 60 nodes, and 12% of the CPU time of 3. Not the default, because one loop would then lead all of a triple's ranges, which [lowers the peak](cpu-per-transfer.md) |
| 5. Nothing long on the loop | [Ruled out](loop-stalls.md) |
| 6. No collection, and no hand-off | Allocation is 1% of the profile, and collections are [rare](loop-stalls.md#collections). The one needless hand-off of a sync is removed above. The Go client is unchanged |
| 7. Small machines | A second loop [gained nothing](../operations/small-machines.md). The steps above apply, and so does one group per node |

One system call for all sends, as with io_uring, was not built: entering the kernel is 5% of a `sendto`, and the rest is the TCP of both ends.

## What bounds the rest

- **The peak:** the runs with 3 and 6 groups put a further Prepare at about 11 µs, so the 6.6 of a transfer are nearly half of its time. That is spread over five visits on three nodes, of which no function has 2%. Storing and flushing 28 rows is
  another quarter. Reaching 110 µs needs fewer Prepares, that is, groups that span loops.
- **60 local nodes:** a frame costs about 19 µs at its two ends, mostly in the kernel, and an idle node 27 ms per second, which is 1.6 cores for 60.
