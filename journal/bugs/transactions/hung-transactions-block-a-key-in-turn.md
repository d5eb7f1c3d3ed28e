# Hung transactions of a live client blocked a key in turn

**Found by** a model that wrote none of the code, testing the blocking limit.

**Symptom.** Several workers of a live client queued for one key, and each hung after it got the lock. A later put waited 800 ms for each, and timed out behind about a dozen.

**Cause.** The [blocking limit](../../transactions/one-limit-on-blocking.md) is per holder. Only a silent connection shared one limit among its transactions.

**Fix.** The leaseholder notices a holder that has blocked a key for its whole limit and ends without a write. The next holder may then be idle for a third of that limit: 267, 89 and then 40 ms.
Three conditions keep that from harming other transactions:

- It applies only to transactions that were queued when the first holder ended, so the short limits cannot sustain themselves. They also end 200 ms after the last such abort.
- It counts only the time without a step, so an active transaction keeps its 800 ms.
- The abort counts like one at the blocking limit, and such a retry is exempt. So a slow transaction loses at most one attempt, and cannot starve.

| Option | Why not |
|---|---|
| Keep the evidence at the connection or the coordinator | The workers of one client use many coordinators, and each would cost a whole limit. Not built |
| Count a holder's wait in the queue toward its limit | In a long healthy queue, every transaction would run twice. Not built |
| Let the leaseholder wound the next holder | A wound does not raise the retry's limit, so a slow transaction could starve. Not built |

**Measured.** Three processes had one client per zone, whose transactions hung after `GetForUpdate`. Each cell is one run.

| Hung transactions | A later put, before | With the fix |
|--:|--:|--:|
| 6 | 4.9 s | 1.4 s |
| 40 | Failed after 9.0 s | 3.3 s |

**Costs and limits.** A healthy transaction that is queued behind a hung one and pauses for over 267 ms between steps gets one `CONFLICT`. Each further hung holder still costs about 50 ms,
so by that rate a timeout of 10 s ends behind about 150. A retry that hangs again keeps its doubled limit, which is what lets slow transactions finish.

**Compatibility.** The report carries the limit in `Push.ReadTimestamp`, which v0.1.1, v0.1.2 and v0.2.0 ignore beside `BlockedKey`. Their coordinators keep the full limit, so no version gates it.

**Tests.** `TestHungTransactionsOfALiveConnectionShareOneBlockingLimit` was an expected failure. `TestHungTransactionsAtSeveralCoordinatorsCostLittleEach` has 40 holders at three coordinators, and
`TestHungHoldersShortenNoLimitOfARetryOrALaterOrActiveTransaction` has the three conditions.

## Two regressions

The fix had two: [a rollback counted as an abort at the limit](rollback-counts-as-a-hung-holder.md), and
[the short limit aborted other waiters of a live client](idle-limit-aborts-unrelated-waiters.md).
It also missed [holders with a short idle timeout](short-idle-timeouts-block-a-key-in-turn.md) and [retried waiters](retried-waiters-block-a-key-in-turn.md).

## A second contended key

**Found by** a model that wrote none of the code, testing these fixes. The bug is [open](../../../docs/known-issues.md#hung-holders-with-a-second-contended-key-block-a-key-in-turn), and v0.2.1 has it.

**Symptom.** 15 transfers each locked their own account, then a fee key in the same group, and hung. Each account had one waiting put. A put of the fee key failed after 8.9 s in 4 of 4 runs.
It took 1.8 s without those waiters, or with the accounts in another group.

**Cause,** from reading the code. `reportBlocker` keeps one key per holder and reports once per interval, so the account's waiter wins, and the short limit is stored under that account.
A holder also inherits a limit only at its first report, which precedes the first abort if its account has a waiter.

**No fix was tried.** The leaseholder would have to keep every contended key of a holder, and look for a limit at each report. That widens the short limits, which have twice aborted healthy transactions.

**Test.** `TestHungHoldersWithASecondContendedKeyCostLittleEach` is the expected failure: a put waits 4.8 s behind six holders. Its control has no waiters on the accounts.
