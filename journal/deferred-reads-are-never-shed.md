# Deferred reads are never shed

**Found by** a model that wrote none of the code, testing [deferred reads](burst-of-large-reads-delays-pings.md) on real processes. **It is open.**

**Symptom.** Beside 2,000 gets of 1,000 KiB, another client's small get waited for 2.4 to 6.6 s, and up to 1,225 of the large ones timed out. Nothing was lost or wrong.

**Cause.** Reads are shed after 128 MiB in one batch, and deferral keeps each batch far below that. The queue of deferred reads has no limit, and small reads join it.

**No fix was tried.** The finder proposed to shed a large read that has been deferred for several hundred milliseconds.
Deferral stays, because one run without it was worse: 266 gets were served, and a commit failed.

**Test.** `TestSmallReadWaitsForABoundedPartOfABurstOfLargeReads` is expected to fail. It counts the reads that precede the small one, not its latency.
