# Slow syncs of random length fail a few calls

**Found by** running the scripts for slow disks with `-seed` from 1 to 60. The first cause is fixed, and the second remains as a known issue. The errors are definite.

## A commit is aborted before its timeout

`TestCommitOnSlowDisksSucceedsWithATwofoldTimeout` failed with seeds 48 and 56. Its syncs take 83 to 500 ms. With seed 48, the
timeout was 1.18 s, and the commit was undecided after 0.61 s. The coordinator then aborted it, because it
[reserves two syncs](slow-disks-refuse-commits.md) so that an abort responds in time, which it did after 1.10 s. Seed 56 is alike.

**Cause.** A staged commit could continue only for two typical syncs, and a fixed margin aborted it after three quarters of its timeout. But a commit that takes longer usually
has slow syncs, and so has its abort, which then often responded after the timeout too.

**Fix.** A staged commit that has never waited for a lock continues for four typical syncs, up to its deadline, unless one of its groups awaits a failover.

**Options.** The simulation had nine nodes with syncs of 83 to 500 ms, four seeds, and timeouts of 0.9, 1.2 and 1.5 s in equal parts. Each cell has the commits
that were aborted in time, and then those whose abort responded late. No commit succeeded late. Refusals before the start, all at 0.9 s, are left out. They varied by up to a factor of three.

| A late commit continues | No fault, 12,648 commits | All syncs double, 1,440 | Syncs of another group rise to 2 s, 1,440 | Another group's leaseholder pauses, 1,440 |
|---|--:|--:|--:|--:|
| For two syncs, as before | 36; 51 | 78; 374 | 474; 296 | 834; 48 |
| While its record's Prepare is in flight (4e89d370, removed) | 25; 30 | 29; 296 | 491; 233 | 790; 62 |
| The same, and then also for its other Prepares (a patch only) | 25; 30 | 29; 232 | 437; 260 | 750; 46 |
| **For four syncs** | 0; 0 | 0; 125 | 177; 468 | 762; 66 |

The first guess was the second row, because an abort queues behind that Prepare. It costs nothing, but the slow sync is as often in another group.

**Cost.** If all disks are slow and those of a group without the record then stall, the abort starts up to two syncs later. More such responses are late, which is ambiguous for a caller
with a gRPC deadline. The coordinator cannot tell that stall from one slow sync, which is far more common. For the same reason, a commit whose syncs have more than doubled can still be aborted early.

**Tests.** `TestCommitWhoseSyncsHaveDoubledUsesItsWholeTimeout` was the expected failure, and `TestNoCommitOnDisksWithRandomSyncsIsAbortedWithATimeoutOfFiveSyncs` also failed without the fix.
`TestCommitOnSlowDisksIsAbortedInTimeIfALeaseholderPauses` passes with and without it. Seeds 48 and 56 now pass.

## A failover outlasts the default timeout

`TestFailoverOnSlowDisksIsNoUnavailableGroup` failed with seed 11. Its syncs take 0.3 to 1.8 s. The first election ended 5.2 s
after the kill, and the group had a leaseholder of the next term at 9 s. The get, whose key a transfer had locked, reached its timeout
of 10 s. Another election ended at 9.5 s, and its group was not identified.

With fixed syncs, the new lease begins after 8.6 s at 1.8 s per sync and after 12.1 s at 2.5 s, each with one election. So a failover needs
nearly five syncs in succession. No fix was tried. `TestFailoverOnVerySlowDisksEndsWithinTheDefaultTimeout` shows it.

## Not reproduced

`TestMajorityWithSlowDisksDecidesEveryCommit` was reported to fail with some of these seeds. It passed with all 60, on the commit
that fixed [the failover over a slow link](../replication/failover-over-a-newly-slow-link.md). The reported failure was not traced.
