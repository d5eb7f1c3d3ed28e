# A backup's check for an abandonment passed without the system group

**Found by** a model that wrote none of the code, as a lead from reading the check.

**Symptom and cause.** A backup or export ends by asking a node for the time of the latest abandonment. That call needs the system group. If every node failed it, the
command took that for a cluster of v0.1.1, and succeeded.

**Fix.** The check waits for the system group. A backup or export fails after its timeout, and a continuous backup waits and warns. The opening of a restored cluster shares the call.

**Test.** `TestAbandonmentCheckFailsWithoutTheSystemGroup`.

**Cost.** A backup or export that loses the system group after its start no longer finishes without it. [A later fix](backup-cannot-finish-without-the-system-group.md) limits that to cluster version 1.
