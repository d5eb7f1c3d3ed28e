# A failover beside one slow disk made commits ambiguous

**Found by** a model that wrote none of the code, testing the [fix for slow disks](failover-on-slow-disks-counts-as-unavailable.md).

## Symptom

The syncs of one of three nodes took 500 ms, and another node was killed at 500 transfers/s. Up to 21 commits were ambiguous, although their client
had contact with two replicas of every group. Neither fault alone caused any, and no answer was wrong.

With 1.5 s on one node beside a killed one, some commits stayed undecided until the disk healed, or ended as ambiguous after 70 s.
With 1.5 s on two nodes and no kill, 125 were ambiguous in one run.

## Causes and fixes

A matrix of eight faults and three sync durations showed five causes.

| Cause | Fix |
|---|---|
| `Router.IsUnavailable` extended its 1.5 s only by the congestion delay, which is zero unless two zones lag | It counts the slowest responding replica: its sync wait, or its peak lag, which covers a first slow sync in progress |
| A ceiling led the clock by at most two syncs of 1 s. Above 1.25 s the lease lapsed in each sync, and the node also took itself for stalled | Timeouts adapt to syncs of up to 5 s |
| A node went silent 0.5 s into its first slow sync, also if the third replica was dead. Its peers then saw a lost majority | It goes silent only while it hears all nodes with which it shares a group, or after 10.5 s. Otherwise it asks for no promise if its followers can elect |
| A recovery's calls had a fixed 2 s. Each repetition proposed a new fence and timed out too, so an outcome query never ended | `Call.ExtendsDeadline` adds four waits of the group's replicas. Recoveries, resolutions, records, handovers and directory confirmations use it |
| With two slow zones, leases moved all the time, and each move took four syncs. A peer's peak lag decayed between its syncs, so an equally slow node seemed to lag, and leases returned to it once it no longer did | A peer's lag counts as at least its sync wait. No lease returns while that takes syncs of over 500 ms |

The last row took one case with syncs of 3 s from 28 elections to under 10, and its outcome query from 60 s to 6 s.

On three processes, the original script had no ambiguous commit. With syncs of 1.5 s beside a kill, 100 transfers/s and a timeout of 10 s,
v0.2.0 had 17 ambiguous commits and a maximum of 73 s. The fix had none, and 14 s.

## Costs and limits

- A group whose replicas respond but elect nobody is reported later, by ten times the lag of the slowest one. So is a group with one dead node and one hung disk,
  by up to 10 s. Calls wait for their own timeouts meanwhile.
- A node that crashes while its syncs take over 1 s can step cluster time by two syncs at its restart, which aborts open transactions. [That is now limited](restart-on-slow-disks-steps-cluster-time.md). The threshold of 2.8 s for
  steps that retention periods count is unchanged, so such a step prolongs retention.
- The first slow sync is not measured yet, so the first election on disks with syncs of 3 s can split. It took up to 30 s.
- A coordinator whose own disk stalls while its groups have their other replicas still goes silent, and may respond `AMBIGUOUS`. The clients then ask other nodes.
- A commit still waits for at most one minute past its deadline, which a failover with syncs above 5 s can exceed.

## Tests

`TestMajorityWithSlowDisksDecidesEveryCommit` failed without the fix, with ambiguous commits or an outcome query that never ended.
`TestFailoverBesideOneSlowDiskIsNoUnavailableGroup` was the expected failure.
