# A rollback after a long lock wait aborted slow transactions in its queue

**Found by** a model that wrote none of the code, testing [the short idle limits](hung-transactions-block-a-key-in-turn.md).

**Symptom.** A transaction held one key, waited 1.2 s for another, and rolled back. Nine of ten waiters that paused for 400 ms then got `CONFLICT`, although no transaction had reached a limit.

**Cause.** The leaseholder took any end without a commit after 720 ms of reports for an abort at the limit. Only the coordinator knows which time counts, and which limit applies.
The same mistake hit the waiters of a retry that rolled back below its doubled limit.

**Fix.** The coordinator responds to each report that the limit is not reached. Before an abort at either limit, it tells all groups that have reported. A holder whose status
is "not reached" shortens no limit. Without any status, the duration decides as before.

| Option | Why not |
|---|---|
| Send only the abort at the limit | Hung transactions at a coordinator of v0.2.1 would again block in turn during an upgrade. Not built |
| Send only the other ends | A lost message would abort healthy waiters, and every path to an abort would need it. Not built |
| Drop the condition on the duration | A holder that has long been idle is aborted at the first report, so a burst of slow waiters would newly get short limits. Not built |

**Cost.** One small message per report, that is per 40 ms and group for an open transaction that blocks a request. A hung holder whose client rolls back before the limit no longer shortens the next limit.

**Compatibility.** The request is `Push.NeedsResolution`, which v0.1.1 to v0.2.1 ignore beside `BlockedKey`. The response is a `Progress` with a timestamp of 1 or 2, and goes only to a leaseholder that has asked.
An earlier release would read it as "commits above that timestamp", which is true. So the bug remains while the first holder's coordinator or the leaseholder runs an earlier release.

**Tests.** `TestRollbackAfterALockWaitShortensNoLimitOfItsWaiters` was the expected failure, and `TestRollbackOfARetryBelowItsLimitShortensNoLimitOfItsWaiters` also failed without the fix.
`TestHungHolderOfTwoGroupsShortensTheLimitsInBoth` passes with and without it.
