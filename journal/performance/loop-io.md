# The loops' I/O, cores and heap

[cost-follows-load.md](cost-follows-load.md) and [unproven-mechanisms.md](unproven-mechanisms.md) later replaced the spinning rules and the resident heap.

## Problem

A transfer touches nearly every loop, so a p99 of R + 3 ms allows about 10 ms of stalls per second on all 18 loops together.
[event-loop.md](event-loop.md) counted 500. No test could notice, because tests assert no speed.

Unless noted, runs are `bench --local --rate 50000 --accounts 200000 --duration 4s`: 9 nodes on a 32-core AMD EPYC virtual
machine. **The machine was not quiet.** Compilers ran beside about half of the runs, and the host stole up to 3 cores. One
binary gave a p50 of 4.6 to 9.2 ms and a p99 of 12 to 110 ms. Each value is one run; runs that compilers visibly disturbed
(p99 up to 450 ms) are left out unless marked. The commit path changed between the rows, so compare only within a row.

## Changes

| Change | Before | After |
|---|---|---|
| Asynchronous log against a sync thread with 3 log cores: p50, ms | 7.8, 9.1 | 10.8, 8.3 |
| The same: CPU per transfer, µs | 414, 417 | 400, 400 |
| Later, against the blocking worker on the shared cores: mean sync, p50 and p99, ms | 0.85, 5.8, 34 | 0.52, 4.6, 12 |
| Pre-writing in 64 KiB without syncs: mean sync, ms (first pair disturbed) | 0.88, 0.86 | 0.80, 0.77 |
| The same: bucket of the syncs' p99, ms | 5.6, 5.6 | 4.2, 4.2 |
| Nothing runs on the core of the disk's interrupt: p50 and p99, ms | 7.7, 39 (partly disturbed) | 6.4, 24 |
| No allocation, and 0.5 instead of 1.25 `setsockopt` per frame: µs per frame in `BenchmarkPacedFrames` | 33.2, 34.3, 33.0 | 30.7, 31.3, 32.4 |
| Resident heap with 256 MiB of headroom: stalls with page faults, ms/s | 3,290 (disturbed) | 112, 51 |
| The same: collections in 3 s on all nodes | 19 | 11, 14 |
| Yielding to the local run queue: thread changes at a yield in 3 s | 501 | 138, 22 |

The log's gain appeared only when the loops had slack: a loop that is 85% busy finishes a write as late as a thread does.

The disk has one queue, and the kernel threads that complete direct writes use about 40% of the core with its interrupt. The
old plan had put a log there by accident.

The heap was measured at 1.1 to 1.3 GB/s of allocation. At the later 120 MB/s, a node collects about every 20 s. Starting the
collection early, and huge pages, were not measured apart from the rest.

`runtime.Gosched` wakes a thread, which took the loop at 7% of the yields. `runtime.goyield` wakes none.

## Spinning

| Load | 50 µs | 1 ms |
|---|---|---|
| 200/s, uniform: commit p50 and cores of all nodes | R + 1.9 ms (disturbed), 3.5 | R + 0.56 and 0.48 ms, 11.8 and 10.5 |
| 50,000/s: stalls in late wake-ups, ms/s | 12, 33 | 0 |
| Peak: transfers/s and µs per transfer | 111,700, 197 | 103,600, 221 |

So a loop spins for 1 ms only on its own core, within 30 ms of traffic, and not within 10 ms of a step above 1 ms. The price
is about 8 cores at a low load. The last rule is meant for the peak, but its gain is not shown: in two disturbed pairs, the
peak still cost 265 and 256 µs against 219 and 223 with 50 µs. Thresholds of 20 ms and 0.5 ms gave 199 µs in one less disturbed
run. They were not kept, because no quiet run showed their effect on latency.

## Default cores

Pinning is harmful if two nodes select one core, and containers cannot see each other's choice. A node therefore reads its
loops' run-queue time, and releases the cores after three sweeps above 20%. Three nodes confined to the same four cores
selected the same two, and all released them during a 3-second load. Cores from `--loop-cores` are never released.

## What remains

A throwaway patch logged each phase of a loop above 0.7 ms. In two quiet runs, with a p99 of 13 and 12 ms, in ms per second:

| Cause | Stalls |
|---|---|
| Long steps, or time stolen by the host | 16, 17 |
| Page faults | 2, 13 |
| Preemption by other threads | 2, 7 |
| Sleeping in a mutex or system call | 3, 5 |
| Thread changes | 1, 1 |

The syncs' p99 was 1.8 to 2.4 ms in the second run, which alone uses most of the 3 ms. The disk counts 2.8 writes per sync: on
ext4 without a journal, probably the data, the inode with its new modification time, and a flush. These short runs also
pre-write every segment. Of the remaining page faults, a third each are the heap profiler's table and the runtime's span records.

## Not built

| Option | Reason |
|---|---|
| `writev` instead of the copy on send | The copy of a frame is small beside its `sendto`, which is 8.5% of a loop |
| `epoll_pwait2`, and no `gettid` per poll | Neither call reached 0.6% of a loop, and a spinning loop sets no timer |
| No wake-up for a frame that is not yet due | It needs a second epoll set, and busy or paced loops do not wake for it |
| A write without `RWF_DSYNC`, and a sync of a clean file | It would save the inode's write, but no file system promises that it is durable |
| `RWF_NOWAIT` | It would fail whenever the modification time changes. So `io_submit` can block on a stalled file system, and the control loop never calls it |
