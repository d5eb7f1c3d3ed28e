# Slow disks refused commits whose timeout would have sufficed

**Found by** a model that wrote none of the code, testing admission during stalls.

## Symptom

With syncs of 250 ms, 40% of the transfers failed at a timeout of 3 s, although none took over about 500 ms with a longer one. The errors were definite.

## Cause

No commit started or continued with less than the round time, so that an abort could respond in time. The round time counts four lags, and the lag of a slow
disk already has two syncs. That made 1.9 s for an abort that takes 0.5 s, because a leader and its followers sync at the same time. A staged commit that
reached this limit was aborted, although the abort waited for later syncs than the commit.

## Fix

- The least commit timeout counts two of the longest recent typical syncs, and the loops' part of the lag as before. It never exceeds
  the round time, and equals it while syncs take under 2 ms. The other users of the round time keep their margin.
- A staged commit that waits for no lock continues for as long as those syncs take.

**Cost.** If a group fails in that time, the abort starts up to two syncs later, and its response can be late by as much.

## Tests

`TestCommitOnSlowDisksSucceedsWithATwofoldTimeout` was the expected failure. `TestNoCommitOnSlowDisksIsRefusedWithATimeoutOfFourSyncs` failed without the fix.
`TestEveryCommitGetsADefiniteResponseWithinItsTimeout` still bounds the responses on disks with random syncs.

## A late response after a lock wait

**Found by** a model that wrote none of the code, testing this fix. With syncs of 600 ms and a gRPC deadline of 2 s, about a tenth of the contended commits responded after it, which is ambiguous.

A commit whose lock wait had just ended counted as awaiting its syncs, although they had only begun. It was aborted later, and the abort needed two more. The exception now applies only to a transaction that has never waited.
`TestCommitThatHasWaitedForALockOnSlowDisksRespondsWithinItsTimeout` failed without that.
