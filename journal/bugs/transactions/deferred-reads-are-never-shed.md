# A burst of large gets delayed small ones, and was not shed

**Found by** a model that wrote none of the code, testing [deferred reads](../clients/burst-of-large-reads-delays-pings.md) on real processes.

**Symptom.** Beside 2,000 gets of 1,000 KiB, another client's small get waited for 2.4 to 6.6 s, and up to 1,225 of the large ones timed out. Nothing was lost or wrong.

**Cause.** Admission counts requests, so hundreds of megabytes were in progress, and a small get waited behind them in each queue.
Such values also count as cold reads. A profile showed 9 GB of copies by preloads, which took two thirds of the CPU time before the leaseholder saw a request.
Nodes then became slow, leases moved, and every read was sent again.

**Fix.** Beyond a budget, a leaseholder refuses a large read without sending its value, and a preload does so without copying it. The coordinator's router queues that read outside
the admission window, and repeats eight at a time with `IsBulk`, which that budget does not refuse. After half of its time in the queue, a read fails with `OVERLOADED`. No message changed.

**Failed attempts.**

- Shedding a large read after a deferral of 16, 32 or 64 MiB, much as the finder proposed. Small gets still took 3 to 6 s: the deferred reads were not the main queue.
- The router's queue without the change to preloads. A refusal cost as much as a read.
- Sending queued reads while their group had no route. They all reached the leaseholder at once, and in such runs a small get took up to 2.7 s.

**Measured** with the finder's script. Three nodes and the client shared three cores of a busy machine.

| Gets | Build, runs | Served | `UNAVAILABLE` | Slowest small get | Peak memory of a node |
|---|---|---|---|---|---|
| 2,000 | Before, 2 | 389, 446 | 1,519, 980 | 5.1, 5.3 s | 1,512, 1,554 MiB |
| 2,000 | After, 6 | All | 0 | 0.19 to 0.89 s | 336 to 373 MiB |
| 8,000 | After, 3 | 879 to 4,603 | 0 to 1; the others were `OVERLOADED` | 0.19, 1.3, 1.8 s | 379 to 418 MiB |

**Tests.** `TestSmallReadsPassABurstOfLargeOnesWhoseExcessIsShed` and `TestSmallReadWaitsForABoundedPartOfABurstOfLargeReads` fail without the fix.
`TestLargeReadsThatWaitForALockLeaveATurnToItsHolder` and `TestCancelledPreloadLeavesNoOlderVersionInACache` cover its own hazards.

**Cost.** A refused get takes another round trip and lease query, and its block is read twice. An event loop then has at most eight in flight.

**Not covered.** Only reading its block tells a value's size, so a small get still waits for the refusals of the requests ahead of it in the admission queue.
`TestSmallReadPassesTheRefusalsOfABurstOfLargeGets` shows that with 8,000 gets, and is expected to fail.
Scans, and gets that have waited for a lock, are never refused. A model that tested this fix showed both on real processes, too late for an attempt.
`TestSmallReadPassesABurstOfLargeScans` and `TestBurstOfLargeReadsThatWaitedForALockIsLimited` are expected to fail.
