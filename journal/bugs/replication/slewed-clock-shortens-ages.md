# One slewed clock shortened ages and retention periods

**Found by** a model that wrote none of the code, testing clocks. v0.1.1, v0.2.0 and v0.2.1 have it.

**Symptom.** One node's clocks ran 8.3% fast, as they do while chrony corrects an offset. Rows and history with a setting of 60 s expired after 56 s.

**Cause.** A slew also changes the monotonic clock, and cluster time runs at the rate of the fastest. The fast node saw no step, and its peers saw only gains below 10 ms, which they ignored.

**Fix.** Each node sums what cluster time gains on its monotonic clock, and adds every 100 ms of that drift to the sum of the steps. That sum is already in heartbeat replies, node records and backups,
and every release discounts it from all ages. So an age follows the slowest clock, also on the fast node and after a restart, and no format changes. Each node adds to the sum that it knew when its drift began, so two observers count it once.

| Rejected option | Reason |
|---|---|
| Slow the fast node's cluster time by more than 1% | The bounds on a peer's clock assume that limit. It also misses a cluster that started beside the late clock, and follows it |
| Discount the lead over the wall clocks | It misses the same cluster. After a restore or a backward correction, the lead can be years |
| Prolong every age by 10% | Each cluster would pay for it in space |

**Cost.** No node can tell a fast peer from its own slow clock, so either prolongs ages by the sum, from the slew's start until one age after its end.

**Limits.**

- A difference of rates below 0.02% counts as age, and so do the last 100 ms of a drift.
- Each addition renews the whole sum. Nothing is added from 2 h on, or a clock that stays wrong would postpone garbage collection without limit. A slew of the documented maximum error of one hour fits.
- Expiry took the larger of this sum and that of the small steps, which [was a bug](slewed-node-with-an-outage-expires-rows-early.md). So was [the renewal of an earlier correction](slew-after-a-correction-suspends-expiry.md).
- Only nodes of this release measure the drift, and the fast node cannot.

**Tests.** All cases of `TestSlewedClockAddsNoAge` failed without the fix. With the finder's script, no row expired early in two runs, and the history expired after 60.1 and 60.2 s.
