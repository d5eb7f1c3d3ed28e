# The correction of a late clock ended a history hold

**Found by** a model that wrote none of the code, testing the core on real processes.

**Symptom and cause.** A backup failed for good. A [step of cluster time](../transactions/late-wall-clock-shortens-retention.md) was discounted for one retention period, which can be shorter than a hold, and not at all in a renewal.

**Fix.** A hold stores its duration, and discounts a step for that long. Reads, renewals and garbage collection share one computation of the horizon.

**Test.** `TestStepOfClusterTimeEndsNoHistoryHold` failed before.

**Cost.** One more field in directory format 4.
