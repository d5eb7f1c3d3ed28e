# A small scan without a limit was bulk work

**Found by** a model that wrote none of the code, testing the core near its peak load. It needs no fault.

**Symptom.** A scan of a counter's 16 shards took 15 ms, and seconds once the cluster had split them into three ranges. From 1,000 scans/s on, they failed. With `Limit: 20` the same rows stayed fast.

**Cause.** A window of several ranges counted as small only with a limit of at most 256 rows. Otherwise it reserved 16 MiB, so a few ran at a time, and its requests yielded to commits.

**Fix.** The limit no longer matters. A window of up to 16 ranges is small while the page is, because each of its results has a byte limit anyway.

**Test.** `TestSmallScanOfSeveralRangesNeedsNoReservationWithoutALimit` failed without it. On four shared cores, the finder's script has these medians in its last second:

| Rows | v0.2.0 | Fixed |
|---|---|---|
| Unchanged, at 1,500 scans/s | 6,869 ms, and 1,202 failures | 20 ms |
| Busy counters, at 375 scans/s | 510 ms | 25 ms |

**Cost.** A large scan whose first range is small reads up to five small results in the foreground, and may discard four. A small scan of more than about 33 ranges is still bulk work.
