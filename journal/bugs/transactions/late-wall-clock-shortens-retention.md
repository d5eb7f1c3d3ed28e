# One late wall clock shortened the retention

**Found by** a model that wrote none of the code, testing the core on real processes.

**Symptom.** After a full stop of 30 s, one node started with a late clock. Once that was corrected, a commit from 4.3 s before was expired, with retentions of 20 s.

**Cause.** Cluster time follows the slowest wall clock, so it made up the stop only at the correction. Retention counted that step.

**Fix.** Each node compares cluster time with its monotonic clock whenever it decides on an expiry. For one retention period, it discounts any step of 2.8 s or more. The step is in its log record and its heartbeat
replies, so a restarted node knows it too.

Following the median of the zones was rejected by reasoning: two zones that disagree have no median, and the step would come with the third.

**Cost.** After such a step, also that of one frozen machine, garbage stays longer by the skipped time, for one retention period. A step still shortens transaction deadlines.

**Test.** `TestCorrectionOfALateWallClockShortensNoRetention` failed before. The finder's script passes.

**At a full restart.** A second model, testing this fix, corrected the clock while all nodes were down. The whole step then counted as downtime. A node now also stores how far cluster time was behind its
wall clock, and discounts that much of the step at its start. `TestCorrectionOfALateWallClockAtAFullRestartShortensNoRetention` failed before.
