# A concurrent duplicate was told "aborted by recovery"

**Found by** a model that wrote none of the code, following up suspected wrong answers.

**Symptom.** An interactive duplicate of an unfinished transaction got `UNAVAILABLE` instead of its failed condition, in 100 of 100 cases.

**Cause.** The leaseholder fenced the duplicate's pipelined Prepare. The fence closes the transaction at once, but its rejection
leaves only when it is replicated. The commit's Prepare got `PrepareClosed`, which names no cause, and that arrived first.

**Fix.** A duplicate goes through `rejectPrepare`, which fences only staged Prepares. A delayed Prepare could still arrive behind
the fence of a staged one, so the participant also keeps the cause of its fence and repeats it.

**Tests.** `TestPipelinedDuplicateOfAnOpenTransactionFailsItsCondition` and `TestPrepareBehindAFenceGetsTheCauseOfTheFence` failed
before the fix. The finder's script exits 0.

**Cost.** One copy of the key for each fenced rejection.
