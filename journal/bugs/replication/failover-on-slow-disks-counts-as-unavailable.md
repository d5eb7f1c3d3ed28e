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

The same tester found that [slow disks refused commits](../transactions/slow-disks-refuse-commits.md), and a later one the
[case of one slow disk](failover-beside-one-slow-disk-counts-as-unavailable.md).

## Test

`TestFailoverOnSlowDisksIsNoUnavailableGroup` failed without the fix.
