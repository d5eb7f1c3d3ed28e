# Steady moves starved the garbage collection

**Found by** a model that wrote none of the code, reading the store at dec039d. It was shown in a unit test, not on real processes.

**Symptom.** After any replica arrived at a node or left it, that node dropped no version of any key until its next round, up to 15 minutes
later. With a move in every round, garbage stayed without a limit.

**Cause.** A move must revoke the permission to collect its keys, because an import could restore a version whose deletion was dropped. One counter revoked it for all keys.

**Fix.** A revocation names the replica's spans, and the plan stays valid for all others. A running merge that has dropped a deletion is
canceled only if a span that it could collect was revoked. Each cancellation shrinks the plan, so moves cannot starve the merges either.

**Cost.** The merge thread sorts the plan's spans again after a revocation.

**Tests.** `TestMoveOfOneReplicaStopsTheCollectionOfNoOther` and `TestRunningMergeIsCanceledOnlyByARevocationOfItsCollectedKeys`.
