# Hung transactions with a short idle timeout blocked a key in turn

**Found by** a model that wrote none of the code, testing [the limit status](rollback-counts-as-a-hung-holder.md).

**Symptom.** A put waited behind 15 hung transactions of a live client. It failed if they had an idle timeout of 750 ms, and took 1.8 s with the default of 5 s.

**Cause.** The abort at the idle timeout did not send the limit status, so the leaseholder took it for a rollback. That was a regression of 6a1f6aee1.
Below 720 ms, v0.2.1 had the bug too: no single holder blocked the key for long enough to [shorten the next limit](hung-transactions-block-a-key-in-turn.md).

**Fix.** The idle timeout also reports that a limit is reached. The leaseholder adds up the blocking times of consecutive holders with that status, and shortens the limit when the sum reaches it.
Shortening it after any idle timeout was not built, because one holder with a timeout of 100 ms would then abort healthy waiters.

| Idle timeout | The put before, on three processes | With the fix, one run |
|--:|--:|--:|
| 800 ms | 8 of 24 failed | 1.8 s |
| 750 ms | All 12 failed | 2.4 s |
| 500 ms | 7.4 s | 1.9 s |

**Cost.** A healthy waiter behind such holders has the short idle limit, as behind any hung holder.

**Compatibility.** No message changes. While the coordinator or the leaseholder runs v0.2.1, the duration of one holder decides, as in that release.

**Tests.** `TestHungTransactionsWithAShortIdleTimeoutCostLittleEach` failed without the fix. `TestOneShortIdleTimeoutShortensNoLimitOfItsWaiters` passes with and without it.

## The Go client

**Found by** a model that wrote none of the code, testing that fix.

**Symptom.** Behind 15 hung transactions of the Go client, the put still took 4.4 s with an `IdleTimeout` of 300 ms, and failed from 700 to 790 ms. From 720 ms on, that was a regression against v0.2.1.

**Cause.** That client sends heartbeats, and enforces the timeout itself by a rollback. The node's idle timeout never passed, and the fix and its test covered only that.

**Fix.** A rollback of a transaction that has been idle for 90% of its idle timeout also reports that a limit is reached. The margin is for a client's timer that starts before the node's.
On three processes, the put took 1.8, 1.9, 2.4 and 1.8 s with 300, 500, 760 and 790 ms, and the same with `DisableDirectStream`. Each is one run.

**Cost.** A program's own rollback in the last tenth of its idle timeout counts too. The status only shortens the idle limit of waiters, and no message changes.

**Tests.** `TestHoldersThatRollBackAtTheirIdleTimeoutCostLittleEach` failed without the fix. `TestRollbackBeforeTheIdleTimeoutShortensNoLimitOfItsWaiters` checks that an earlier rollback does not count.
