# Python and TypeScript never committed a scan of a hot span

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Beside 1,000 adds/s on one account, a transaction that scanned it and computed for 10 ms lost all of about 80 attempts. So did one that read it without `for_update`. Go committed in its third attempt.

**Cause.** [The locks of a retry](../transactions/scan-of-a-hot-span-conflicts-until-its-deadline.md) were only in the Go client, and no conformance case covered them.

**Fix.** Both clients have Go's rule: a key is locked after one conflict on it, a span after two, and every read once three keys have conflicted. A read grant suffices for those locks.

**Test.** `TestRetriesLockTheReadsThatHaveConflicted` failed in both clients without it, for gets and for scans.

**Cost.** Writers of those keys wait for the retry, as they do with Go.
