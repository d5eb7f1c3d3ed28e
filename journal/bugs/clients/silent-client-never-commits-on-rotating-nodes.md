# A silent client never committed if it retried on other nodes

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A Node.js program blocked for 1.1 s between a put and its commit, and retried on nine nodes in turn. All 20 attempts aborted.

**Cause.** [The deferral of locks](busy-client-never-commits-a-transaction.md) belonged to one connection, and had expired when the client returned to it.

**Fix.** After a silence, `Error.priority` has the node ID 0, and every coordinator defers the write locks of a transaction with such a priority.
The Go client passes the latest priority instead of the first. For programs that pass none, a gap between two requests uses up at most 1 s of a connection's 5 s.

**Rejected without a trial.** Deferring for every old priority would change all retries after conflicts and failovers. A new field would not reach existing programs.

**Tests.** `TestSilentClientCommitsItsRetryOnAnotherNode`, `TestLockDeferralOutlastsAttemptsOnOtherNodesAndEndsInUse` and `TestRetryHasTheLatestReportedPriority` failed before.
The finder's script passes no priority, and commits in its tenth attempt.

**Cost.** Those retries do not pipeline their writes. A retry with neither the priority nor an earlier connection needed [a later fix](silent-retry-on-new-connection-aborts.md).
