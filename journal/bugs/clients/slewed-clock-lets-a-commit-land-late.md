# After a slew of the client's clock, a commit landed after its ambiguous error

**Found by** a model that wrote none of the code, testing the core. It ran v0.2.1.

**Symptom.** One process had a clock that ran 8.3% fast for 45 s, as under chrony's default correction. A proxy then held its commit for the whole timeout of 3 s.
The Go client returned `*AmbiguousCommitError`, a read missed the row, and the commit landed, in 4 of 4 runs.

**Cause.** All IDs assumed that cluster time runs at 98% of the caller's monotonic clock or more, but on Linux a slew also changes that clock's rate.
The Go client keeps its highest bound of cluster time, so it accumulated 6% of the slew. Python, TypeScript and the nodes had the error of one timeout.

**Fix.** All of them, and the reference's recipe, take 90%. That covers one slew of 8.3% in either clock beside the 1% by which cluster time absorbs a lead.
The Go client's bound now only decays, so nothing accumulates. Python and TypeScript renew a `GetCluster` response that is older than the remaining timeout.

**Rejected.** Forgetting the Go client's bound after a second ends the accumulation, but not the error within one timeout. Delaying the ambiguous error would overrun the caller's deadline.

**Test.** `TestDeadlineOfAnIDPassesWithinTheTimeoutOnASlowClusterClock` now has the limit for such a slew, and failed in Python and TypeScript without the fix. `TestBatchIDNamesItsNodeRecordKeyAndDeadline` has Go's share.
The finder's script passes.

**Cost and limit.** A commit has 90% of its timeout instead of 98%. Idle Go connections needed [a further fix](short-commits-fail-on-idle-connections.md).
Rates that differ by over 10%, as with opposite slews in the client and in all nodes, count as frozen clocks. `GetOutcome` stays final.
