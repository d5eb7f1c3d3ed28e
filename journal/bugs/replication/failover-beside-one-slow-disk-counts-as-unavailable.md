# A failover beside one slow disk makes commits ambiguous

**Open.** Found by a model that wrote none of the code, testing the [fix for slow disks](failover-on-slow-disks-counts-as-unavailable.md).

## Symptom

The syncs of one of three nodes took 500 ms, and another node was killed at 500 transfers/s. Up to 21 commits were ambiguous, although their client
had contact with two replicas of every group. v0.1.2 had 12 in one run. Neither fault alone caused any, and no answer was wrong.

## Cause

The election needs the slow node's syncs, so it takes as long as with three slow disks. `Router.IsUnavailable` extends its 1.5 s only by the
congestion delay, which is zero unless two zones lag. The client takes 2 s of `UNAVAILABLE` for a lost majority.

## Suggested fix

Use the greatest `GetSyncWait` of the group's unsuspected replicas if it exceeds the congestion delay. A trial with that of all replicas removed
the test's failure. It had no other tests, and it also delays the report in a healthy cluster by ten sync waits.

## Syncs above 1 s

Both estimates are capped, so that fix may not cover them. With 1.5 s on one node beside a killed one and a timeout of 10 s, some commits stayed undecided
until the disk healed over 30 s later, or ended as ambiguous after 70 s. With 1.5 s on two nodes and no kill, 125 were ambiguous in one run.
At 1.2 s with the kill, none was. These cases were not traced and have no test.

## Test

`TestFailoverBesideOneSlowDiskIsNoUnavailableGroup` is the expected failure. It shows the early `UNAVAILABLE` with a get, and runs no client.
