# Fresh reads in one round trip

**Problem.** Since the [fix for frozen clocks](../bugs/replication/frozen-leaseholder-serves-stale-reads.md), a fresh read waits at its leaseholder for a lease query. Two of three
leaseholders are in another zone than the coordinator, so most gets took two round trips between zones: a p50 of 4.4 ms at low load, with an R of 2.6.

**Decision.** The coordinator asks the follower in its own zone for its term while the read is in transit. That follower and the leader are a majority, and both
answered after the read began, so no clock is involved. `router/read_confirmation.go` has the steps. `spec/lease` was extended first, and each of its seven rules has a counterexample.

| Option | Result |
|---|---|
| Trust the lease again | Stale reads under frozen clocks |
| The result lists every follower that makes a quorum | Not built. The request names one instead, so in a joint configuration the leader uses the lease query at once, and no read is repeated |
| Serve only reads that meet no lock in this way | Not built. It needs no rule for read bounds, but by estimate a third of skewed reads meet a lock |
| Drop the bound of every redirect | Not built. A read of a hot key would again [wait for later locks](../bugs/transactions/read-waits-for-later-locks-after-a-lease-move.md). The redirect carries the witness instead |
| Wait for a late report, or discard the result | Neither. The read is repeated at once and the result is kept, so no timer is needed, and a failed follower costs one round trip more than before |
| Share one query among the reads of a batch | Not built. A query per call makes a cached answer impossible, and 100,000 reads/s became faster too |
| Also confirm scans and clock reads in this way | Not done. The response to a clock read also proves something about the clocks of successors, which needs its own model |

**Measured** on 9 nodes with a disk, 1 ms of zone delay and 300,000 accounts, in three alternating runs of 5 to 8 s. The other side is the same commit without the term query. R was 2.5 to 2.9 ms.

| Load | Read p50 before, ms | After | Read p99 before | After |
|---|---|---|---|---|
| 5,000 transfers/s, 2,500 reads/s | 4.38, 4.39, 4.43 | 2.50, 2.49, 2.44 | 7.6, 7.9, 8.1 | 6.3, 6.3, 5.9 |
| 5,000 transfers/s, 100,000 uniform reads/s | 4.77, 4.72, 4.70 | 2.99, 2.91, 2.69 | 11.1, 10.9, 9.2 | 8.3, 8.6, 6.4 |
| 50,000 transfers/s, 5,000 reads/s, on a noisy host | 11.2, 5.6, 5.9 | 6.8, 6.8, 4.4 | 692, 14, 17 | 34, 105, 15 |

In those runs each query left at once, in a frame of its own, and the transfers' p50 at 50,000/s was 10.0, 9.4 and 6.3 ms, against 12.4, 5.3 and 5.7. So it now leaves with its read's batch.
That version was compared only in virtual time, which has no CPU cost, at 50,000 commits/s and 5,000 reads/s. With and without the term query, three seeds sent about 96,000 frames,
and the commits' p50 was 3.38 ms. The reads' p50 was 2.5 ms instead of 4.6, and 2 of 6,000 were repeated.

**Side effects.** A decline's confirming read gains too, so `TestDuplicateTakesOneRoundAndADeclineTwo` has its earlier limit again. The changed timing exposed an older bug on the
default seed: a periodic clock probe counted as data from a leaseholder, which postponed the refusal of calls to it by 1.5 s.

**Tests.** `hazards/read_confirmation_test.go`. Removing the check of the quorum, of the follower's confirmation, of the redirect's witness or of the comparison each fails at least one.
The simulation runs one process per host, so the frozen original of a copied disk is an injected report there, and a process only in the model.
