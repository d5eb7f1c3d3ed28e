# Transfers with a slow group made the large gets of healthy keys fail

**Found by** a model that wrote none of the code, testing the [rule for slow groups](slow-groups-delay-large-gets-of-healthy-groups.md). It was a regression of v0.2.1.

**Symptom.** Two of six nodes synced in 400 ms, and 100 transfers/s crossed from their groups into healthy ones. Beside 600 gets/s of 250 keys, about 60% of the gets of 40 healthy keys failed, on idle nodes.
With keys of 205 bytes and 800 gets/s, the waiting gets filled `max_request_bytes` even without such transfers, and 31% failed.

**Cause.** The [queue of large gets](../../transactions/backlogs-that-outlast-their-cause.md#gets-of-many-keys) took a slow success for a backlog, although a get that waits for a lock costs no CPU time.
The rule for slow groups only exempted other groups from that mistake. A slow transfer also holds a lock in its healthy group, so every group became slow.

**Fix.** One rule: a get keeps its slot for 40 times the highest standing delay that any node reports to its loop, and at most for 2 s. That delay halves every 100 ms.
The state of a backlog, the fourfold limit outside it, the slow groups and the limit on their waiting gets are deleted. No message changes: every release sends that delay.

## Options

*Pause* is the [load of the earlier bug](large-gets-stay-collapsed-after-a-pause.md), at 3,200 or 4,000 calls/s. All runs used 4 cores, of which other processes took a varying part of up to half, so the constants are only roughly tuned.

| Option | Crossing transfers: p99 of healthy gets | Long keys: failed healthy gets | Pause |
|---|---|---|---|
| v0.2.1 | 4.2 to 5.6 s (the finder's runs) | 31% (the finder's run) | At 3,200, back after 10 to 12 s in 4 runs, and not within 16 s in 2. At 4,000, back in 1 of 3 |
| v0.2.0, without a queue | 13 to 22 ms (the finder's runs) | 0 in 3 runs, 10% in 1 | Collapsed (the earlier finder's runs) |
| A backlog only while admission is saturated (the commit "Start a backlog of large gets only at saturation") | 29 ms | 0; 10% | At 4,000, collapsed in its one run. Admission discounts a single busy node |
| A backlog while any node has a delay of 3 ms | 798 ms | 22% | At 4,000, not back. Each backlog ends with a burst, which starts the next |
| 40 times the highest delay of 100 ms, with expiry at each tick | 63 ms | 0 | At 3,200, back in 2 of 3 runs, and at 4,000 in 2 of 4. Idle nodes start only 4,000 waiting gets/s per loop |
| That, with expiry whenever a get needs a slot | 51 ms | 0 | At 3,200, back in 0 of 2. Probably a leaseholder that had not responded for 100 ms looked idle |
| **That, with a delay that halves** | 93 ms, and none failed | 0 in 3 runs, 10% in 1 | At 3,200, back after 4, 5 and 4 s. v0.2.1 took 11 and 10 s in the two runs between those |

The load of the slow groups' bug also passes, with a p99 of 18 ms. The long keys in flight alone take about all of `max_request_bytes`, so any disturbance refuses some, as in v0.2.0.
The wrong guess was that a threshold could separate the two cases: the delays of a limited backlog, mostly 1 to 5 ms, overlap with those of idle nodes on a noisy host.

**Cost.** While any node has a standing delay, gets that wait for a slow group still keep their slots for 40 times that delay. In that one crossing run, the p99 of the gets of 250 keys was 3.0 s; the finder measured 1.4 s on v0.2.0.
A burst at idle nodes is not limited until their delay shows, which takes about 60 ms.

**The same mistake elsewhere.** By reading, the queue of scans has slots per group, and frees one when a later scan was much faster. It was not run with these loads.

**Tests.** `TestLargeGetsThatWaitForSlowTransfersDelayNoOthersOfTheirGroup` failed without the fix, with a latency of 228 ms. `TestBacklogOfLargeGetsWaitsAtTheCoordinator` took a slow success as its backlog,
which is this bug. It now has a leaseholder that reports a delay, with the same assertions.

## Newly slow links

**Found by** a model that wrote none of the code, testing this fix. It is a regression of the fix, and is [open](../../../docs/known-issues.md#newly-slow-links-make-the-large-gets-of-healthy-keys-fail).

**Symptom.** During 600 gets/s of 250 keys, two of six nodes began to send with a delay of 250 ms. In four runs, 254 to 519 of 2,400 gets of 40 healthy keys failed, with a p99 of 4.0 to 4.9 s.
v0.2.1 failed none of those, but refused about half of the gets of 250 keys. None failed at 250 gets/s, with a delay of 150 ms, or if the links had been slow for 12 s.

**Cause,** from the code and those controls. The standing delay includes half of what a leaseholder's rounds take above its fastest one of the last 5 to 10 s. So an idle leaseholder reports about 125 ms,
slots last the maximum of 2 s, and gets that only wait for locks fill them. The gets in the queue then fill `max_request_bytes`.

**No fix was tried.** A frame has one delay, so its receiver cannot tell slow rounds from a busy loop. The earlier rule failed 60% of healthy gets for as long as the disks stayed slow, which is worse.

**Test.** `TestLargeGetsOfAGroupWithNewlySlowLinksDelayNoOthers` is the expected failure. It sets the reported delay, which the other tests of slow groups leave at zero.
