# A slewed node with an outage still expired rows early

**Found by** a model that wrote none of the code, testing [the fix for slewed clocks](slewed-clock-shortens-ages.md). Every release has the larger bug behind that fix.

**Symptom.** One node's clock ran 8.3% fast, and that node was paused for 28 s. A rule of 60 s deleted up to 14 of 31 rows early, the first at 58.3 s.

**Cause.** What the node gains during an outage reaches its peers as one small step. The history of steps has that, and the sum of steps has the drift. Both have the large steps, so expiry took the larger of the two, and lost the other.
The step of a failover during a slew was lost in the same way.

**Fix.** Expiry adds the smaller one, up to an eighth of the age, which no drift exceeds. That needs no knowledge of which steps the two share. A backup had the same rule. Its ages span a day or more, so it adds the small steps instead.

**Rejected.** Counting every small step as drift would also cover the retention periods. But each failover would renew the whole sum, on earlier releases too.

**Cost.** For one age after a large step, rows are deleted up to an eighth of the age later.

**What remains.** Retention periods count every step below 2.85 s, and so also this one. [The known issue](../../../docs/known-issues.md#rare-clock-faults-let-rows-and-history-expire-slightly-early) lists the other limits.

**Tests.** `TestOutagesOfASlewedNodeAddNoAgeToRows` and `TestDriftAndSmallStepsAddUpAndACorrectionCountsOnce` failed without the fix. With the finder's script, none of 33 rows expired early, and the history after 57.6 s.
