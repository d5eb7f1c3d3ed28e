# What a slow loop iteration does

## Problem

[latency-attribution.md](latency-attribution.md) found the leader's loop to be the largest stage of the p99, but could not tell long work from preemption.
The guess was long work, and the plan was to bound it or move it to another thread.

## Method

A throwaway patch timed 13 phases of each iteration and the gap before it. For one above 1 ms it read the thread's ID, CPU time, page faults and context
switches, and whether a collection was marking. All runs are `parakv bench --local --rate 50000` with 9 nodes on a 32-core AMD EPYC virtual machine.

## Result: the work is short

One memory-backed run of 20 s at 907ddeab on a quiet host, with a p50 of 4.4 ms and a p99 of 11.8. The 18 loops ran 244,000 iterations per second.

| Length of an iteration | Up to 125 µs | 250 µs | 500 µs | 1 ms | 2 ms | 4 ms | 8 ms | More |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| ms per second | 7,092 | 2,704 | 1,184 | 43 | 16 | 13 | 7 | 3 |

| Phase | Sending frames and starting syncs | Messages | Apply | Proposing | Requests | Responses | Finished syncs | Store commit | Ticks and tasks |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| ms per second | 4,329 | 2,713 | 1,708 | 857 | 470 | 335 | 294 | 286 | 73 |

| Cause of a step above 1 ms | Change of thread | Collection | Long work | Page faults | Preemption | Sleep |
|---|--:|--:|--:|--:|--:|--:|
| ms per second, memory-backed | 19 | 16 | 7 | 6 | 6 | 4 |
| The same on disk, with a p99 of 11.4 | 5 | 14 | 4 | 3 | 1 | 1 |

In two runs on a contended host, long work was 33 of 184 and 19 of 104 ms per second. A finer patch then showed that about half of the long work is the
backlog right after another stall. No sweep, checkpoint or apply pass stood out.

**So "nothing long on the commit's loop" is ruled out.** 99% of the loops' time is in iterations below 500 µs. Apply runs for a tenth of a loop's wall time in passes
of about 100 µs, so it delays a message by about 5 µs on average. Handling Prepares before resolutions would save a part of an iteration of 45 µs. Neither was built.

## Collections

An execution trace shows why a collection with 40 MB of live heap costs a loop 10 ms or more. Each stop of the world, and each of several preemptions
during the marking, waits for a thread on the shared cores, which the mark workers fill. Single waits took up to 7 ms. No setting of the runtime avoids them,
so the collections had to become rare.

| Source of garbage | Share | Change |
|---|---|---|
| The frontend's pooled decoder did not know a batch's options. Since `after_timestamp`, the Go client sends them with every batch | 603 of 1,146 MB on 3 nodes at 8,000/s in 28 s | d3f25c4a decodes them, and a test covers every field |
| A checkpoint row has about 1.6 MB of resolution markers per group. The write buffer, the table writer, both compressors and the validation each allocated that size, in every flush | 1.6 of 4.1 GB in `commitbench` | 91d44bd1 adds `bufferpool.WeakPool` |
| Marker buckets grew from the size of the previous period's remainder | 0.47 GB there | The same commit: 0.24 GB, mostly the warm-up |

The last two took `commitbench` from 5,147 to 2,445 bytes per transfer over 600,000 transfers, of which its generator allocates about 700.

**Less garbage alone gained nothing.** Alternating runs of 25 s on disk, with the patch. The first round had a contended host.

| Variant | p99, ms | Steps above 1 ms during collections, ms per second |
|---|---|---|
| Before 91d44bd1 | 5,001, 12.0, 10.5 | 387, 9.8, 8.9 |
| 91d44bd1 | 28.6, 11.6, 10.8 | 14.1, 8.7, 8.9 |
| The same with `GOGC=off`, 20 s | 73.5, 9.5, 8.6 | 0 |

The heap's headroom was sized for one minute of allocation, and the creation of the accounts had nearly filled it. So these stalls fit one collection per node and run in both
builds. d1535c87 sizes it for three minutes, up to 512 MiB instead of 256, so that the collection that Go forces every two minutes comes first or nearly so. The price
is up to 256 MiB more on a node with over 2 GiB. A run below two minutes may now have no collection at all, which flatters it.

Each of 3 nodes at 8,000/s still allocates about 6 MB/s, from dozens of sources of which none has over 6%.

## What remains without collections

Mean milliseconds of the transfers near the p99 in the two quiet runs with `GOGC=off`:

| Network | Syncs | Generator and client | Lock waits | Leader's queue and work | Pacing |
|---|---|---|---|---|---|
| 2.1, 2.1 | 2.2, 2.0 | 2.1, 2.1 | 1.1, 0.9 | 0.7, 0.6 | 0.5, 0.4 |

The lock waits led to [concurrent-duplicates.md](../transactions/concurrent-duplicates.md).

## Not kept

| Attempt | Reason |
|---|---|
| Hash tables that shrink only after many deletions | Their resizing was 6% of the garbage on a contended machine. But an emptied table then keeps its memory, which a node with thousands of groups cannot afford |
