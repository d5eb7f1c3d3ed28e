# The batched commit path

## Problem

At commit 9d3c639 a transfer cost about 160 allocations, and one call, timeout and result per group. Its p99 at 50,000/s
was 19 to 30 ms. [commit-path-measurements.md](../performance/commit-path-measurements.md) compares the result with that commit.

The numbers here are exploratory: single 5-second runs of `bench --local --rate 50000` on 9 nodes and a 32-core virtual
machine. The host stole 1 to 3 cores during the product's runs. A program with only the protocol's messages and syncs had
a p50 of 3.3 ms and a p99 of 4.0 ms there, on 9 cores and without stolen time, so the machine does not explain the gap.

## Design

- A coordinator sends one `PrepareBatch` per group and step, and resolutions in arrays. Receivers decode them in place.
  A Prepare that must wait is copied out of its batch. Transactions keep their own records, locks and outcomes, so the
  model in `spec/` is unchanged.
- Transactions and locks come from slabs, and a batch prefetches its table slots and versions. Touching 2 MB of cache
  lines took 19 ns per line if they were adjacent, 453 ns if scattered, and 222 ns if scattered on huge pages.
- The coordinator's phases are a state machine with checked transitions.
- Scans and large reads queue behind the loop's other messages, and run in turns of 100 µs.

Not built: the leaseholder still encodes a Prepare a second time for the log; slabs contain pointers; Decide and Cleanup
are single messages; one scan is not bounded by the keys that it visits.

## Step and entry interval

| Code | Variant | p50, ms | p99, ms |
|---|---|--:|--:|
| Batches only | An entry per 1 ms | 6.3 | 18.4 |
| | An entry per 250 µs | 6.4 | 20.8 |
| | Step and entry of 500 µs | 6.2 | 15.5 |
| With the resident heap and asynchronous log | Step of 500 µs | 5.7 | 17.2 |
| | Step of 1 ms | 5.5 | 15.3 |
| | Step from the loop's load (kept) | 5.7 | 11.4 |
| | The same with more stolen time | 8 to 9 | 20 to 22 |
| | The same without spinning | 9.5 to 10 | 19 to 27 |

A shorter step did not lower the latency, because a frame costs far more than the requests in it: system calls and the
network stack were about 45% of the CPU time, the coordinator 7.5%, the leaseholder 9.5% and apply 13%.

## The remaining gap

| Experiment | p50, ms | p99, ms | Reading |
|---|--:|--:|---|
| Reference | 5.5 to 5.7 | 11 to 17 | No collection ran. The p99.99 of a loop's batch was 1 ms, and the p99 of a log sync 4.2 ms |
| Only the store on tmpfs | no gain | no gain | Table writes are not the cause in 5 seconds |
| All data on tmpfs | 4.7 | 10.9 | Syncs cost about 1 ms at the median |
| Six groups on three leaders, and only followers coordinate | 4.6, 5.2 | 12.3, 14.7 | 139,000 to 211,000 frames/s instead of 295,000. The peak fell from 110,000/s to about 100,000 |
| Both | 3.6 | 8.5 | The median reaches the floor, and the tail does not |

The concentrated layout was a throwaway switch, and is not adopted: it needs placement and a choice of coordinators that
follow the load. The tail of the last row is not traced. Stolen time is a candidate, since 18 spinning loops need twice
the cores of the reference program. One run on 60 local nodes had a p50 of 76 ms, a p99 of 685 ms and 1,918 failures.

## Faults

| Fault | Found by | Cause and fix |
|---|---|---|
| Two concurrent copies of a transfer both aborted, in 13 of 56 pairs | The count of wounded transactions, about 400/s | The loser's confirming read had no priority and wounded the winner. Now about 1/s |
| The winning copy took 7 to 8 ms of virtual time, and a single transfer 3.3 | The same investigation | The loser decided before it released its locks. Now about 5.2 ms |
| The frame header lost its incarnation | Noticed after a merge | A wrong conflict resolution |
| A node stopped with "dropped a proposal" | 1 of 4,000 seeds | A waiting Decide became due during a lease transfer. The transfer now proposes every command first |
| A lease transfer paused commits for 22 ms instead of at most 13 | 1 of 20 seeds of the scripted cases | A voter campaigned while it synced its vote |
| A new group never elected a leader | 1 of 4,000 seeds | By design, a restarted replica without a witness waits until a dead voter is abandoned. The simulated operator had looked before the group existed, and now looks again |
| A follower supported a restarted leader for ever, while the third voter was dead | 1 of 10,000 seeds | Its stalled loop credited the old run's last append to the new run. It now asks a leader that queries its log whether that still leads |
| Replicas waited for a quarantined node | 1 of 10,000 seeds | Quarantine was a node state, and the node was already decommissioning. It is now a flag |
