# A failover on slow disks made commits ambiguous

**Found by** a model that wrote none of the code, testing admission during stalls.

## Symptom

Every sync took 500 ms, and one of three nodes was killed. About 70 commits were ambiguous, although their client had contact with the other two.

## Cause

The failover needs several syncs in succession, and took 5 s. The router called the group unavailable after a fixed 1.5 s, and the client
takes 2 s of such reports for a lost majority.

## Fix

That time grows by ten times the congestion delay, unless a majority of the group is suspected. The delay is zero in a healthy cluster and at most 1 s, so
a congested group that responds but elects nobody is reported up to 10 s later. The original script then had no ambiguous commit, against 72 with v0.1.2.

## What remains

With syncs of 250 ms, the same tester saw 40% of the transfers fail at a timeout of 3 s, although none took over about 500 ms with a longer one.
The round time counts four lags, each of which already has two syncs, and no commit continues with less than that. A lower estimate risks ambiguous commits
in place of definite errors, and no replacement was tried.

## Test

`TestFailoverOnSlowDisksIsNoUnavailableGroup` failed without the fix. `TestCommitOnSlowDisksSucceedsWithATwofoldTimeout` is the expected failure.
