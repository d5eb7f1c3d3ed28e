# `GetOutcome` answered from an outcome on which the replicas differ

**Found by** the model that wrote [the refusal of unresolved rows](unresolved-row-is-served.md), which left outcomes out.

**Symptom.** `parakv verify` listed an outcome with different commit timestamps, and `GetOutcome` still returned the leaseholder's.
A missing outcome read as aborted between its discovery and its repair.

**Cause.** A comparison made no dispute of an outcome, on the assumption that a refusal would block the recovery of its transaction's locks.
That was wrong. A record takes precedence over the stored outcome, and outlives every lock of a commit.

**Fix.** An outcome becomes a dispute like any other row. Without a record, the leaseholder refuses every request that would read it:
a recovery, an inspection and a repeated decision. The error names the record key, which `parakv verify KEY --keep rows` takes.

No format has changed. v0.2.0 stores such a dispute and ignores it, and a pass of v0.2.0 ends it. Its coordinator reports the refusal as an unavailable group.

**Tests.** `TestOutcomeOnWhichTheReplicasDifferIsNotAnswered` and `TestMissingOutcomeIsNotAnsweredBeforeItsRepair` fail without the fix.

**Cost.** Each decision tests whether a slice is empty.
