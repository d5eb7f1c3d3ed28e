# An ambiguous commit landed after a read had missed it

Found by a model that wrote none of the code, checking the limits that the documents listed.

**Symptom.** A transfer went to a paused node, and its caller cancelled after 1 s. Another client then read the old balances. The node resumed, and
the money moved.

**Cause.** Only a transaction's deadline stops a request that no leaseholder has seen. The Go client reported ambiguity as soon as its context ended, up to
10 s before that deadline for a batch and 5 minutes for an interactive transaction.

**Fix.** `waitForOutcome` keeps asking for the outcome without the caller's context, and fails only past the deadline of the ID. An ambiguous result
therefore implies that reads are final. The rule covers a cancellation, a `Commit` whose context is shorter than its transaction, `Close`, and a refused query.
`Close` first waits up to 2 s for sent commits, so that a shutdown on a healthy cluster does not wait for their deadlines.

**Options.**

| Option | Result |
|---|---|
| Return at once, and settle in the background | Rejected. The caller's next read races with the query, and a client without contact cannot settle |
| A second, short deadline for the first Prepare | Rejected without a run. Reads are final only if every Prepare obeys it, also one that waits for a lock or a failover. Each stall of a second would then abort all commits in progress |
| Wait for the outcome or the deadline | Chosen |

An immediate return and a final read exclude each other. A cluster has to accept a commit for some time after it was sent, and a read in that time cannot know of it.

**Cost.** Cancelling a sent commit takes one outcome query instead of no time, and may return success. Without any reachable node, or with a group that has no majority, it
takes until the transaction's deadline: 9 s in the finder's case.

**Not covered.** A program on generated gRPC stubs ends its own call, so no code of this project can delay that. By the argument above, it has to call `GetOutcome` or wait for the deadline.

**Tests.** `TestCancelledCommitReturnsItsOutcome`, `TestCommitIsAmbiguousOnlyPastTheDeadlineOfItsID` and `TestCloseWaitsForTheResponseToASentCommit` failed before. The finder's script passes.
Three scripts of `TestUnresolvedCommitIsAmbiguousAndNeverRepeated` also leave the additional query without an answer, and it lets deadlines of 5 s pass.
