# A leader with a slow link on slow disks kept its groups, and delayed aborts

**Found by** a model that wrote none of the code, testing [the fix for lapsing leases](failover-at-the-onset-of-a-slow-link.md).

**Symptom.** Syncs took 50 ms on all nodes, and the send delay of one leader rose to 500 ms within half a second.

1. Its groups served nothing for up to 11 s. Every release has this bug, and it is [open](../../../docs/known-issues.md#on-slow-disks-a-leader-with-a-slow-link-stops-its-groups).
2. Since that fix, a fifth of the commits with a timeout of 2 s ended with the indefinite `DEADLINE_EXCEEDED` instead of an abort. No release has this one.

## The delayed aborts

**Cause.** A leader awaited a renewal if its promises were valid one recent round trip ago. That also holds if each promise has expired before it arrives. So a leader that could not get a lease
named itself to routers and held their writes, which their coordinators could then not abort.

**Fix.** The recent round trip counts only below the duration of a lease. Otherwise the least one does, as in v0.2.1.

These are the indefinite errors among 515 commits on three processes, one run each:

| Syncs | v0.2.1 | Before | After |
|---|--:|--:|--:|
| 50 ms | Not measured | 101 | 17 |
| 250 ms | 16 | 110 | 18 |

A commit that is sent before its coordinator learns of the lapse still waits for the group.

**Test.** All cases of `TestLeaderWhosePromisesArriveExpiredDelaysNoAbort` failed without the fix.

## Why the outage remains

The leader asks for promises until its least round trip of 5 to 10 s exceeds a lease, so its followers elect nobody. It does not count as slow, because the congestion delay, twelve times the lag of the disks, excuses its link.

Commit b9c93e598 stops the requests after five late replies, and the next commit removes it. In the simulation, a get then took under 1 s instead of 8 s. But a backlog of 3 s on all links caused an election,
and [lease moves sustain a backlog](lease-moves-sustain-a-backlog.md). `TestBacklogOnAllLinksBesideSlowDisksMovesNoLease` fails with that commit.

A leader sees the same round trips in both cases. Only its followers know whether their own link is fast, and no message carries that.
