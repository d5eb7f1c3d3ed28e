# A slewed node that ran alone expired rows early

**Found by** a model that wrote none of the code, testing [the fix for a slewed node's outage](slewed-node-with-an-outage-expires-rows-early.md).

**Symptom.** One node's clock ran 8.3% fast, and the two other nodes were stopped for 40 s. A rule of 60 s deleted up to 17 of 76 rows early, the first at 57.0 s.

**Cause.** The fast node cannot measure its own drift, and to a restarted peer the gain looks like downtime. The gain remains as a lead over the wall clocks, but only a node that had started within the last age discounted that lead.

**Fix.** A node also discounts it after any 250 ms without a reply from another zone. The period is an eighth longer than the age, because the fast clock measures it. No message or format changes.

**Cost.** During that period, and only while cluster time leads a wall clock, rows are deleted later: by at most a fifth of the age (a few seconds for short ages), and by at most a minute.

**What remains.** A gain above a minute, which takes an outage of 12 minutes at 8.3%, still counts in part. Retention periods count all of it. [The known issue](../../../docs/known-issues.md#rare-clock-faults-let-rows-and-history-expire-slightly-early) has both.

**Test.** Both cases of `TestSlewedNodeThatRunsAloneAddsNoAgeToRows` failed without the fix. With the finder's script, none of 79 rows expired early, and the first after 66.1 s.
The scripts for late expiry still pass: 16.4 s under a rule of 15 s with a slew after a correction, and 24.4 s under one of 20 s with restarts.
