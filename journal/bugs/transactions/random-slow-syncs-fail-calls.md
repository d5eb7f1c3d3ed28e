# Slow syncs of random length fail a few calls

**Found by** running the scripts for slow disks with `-seed` from 1 to 60. Both causes remain, as known issues. The errors are definite.

## A commit is aborted before its timeout

`TestCommitOnSlowDisksSucceedsWithATwofoldTimeout` failed with seeds 48 and 56. Its syncs take 83 to 500 ms. With seed 48, the
timeout was 1.18 s, and the commit was undecided after 0.61 s. The coordinator then aborted it, because it
[reserves two syncs](slow-disks-refuse-commits.md) so that an abort responds in time, which it did after 1.10 s. Seed 56 is alike.

A smaller reserve would make responses late, and a late response is ambiguous for a gRPC caller. No fix was tried.
`TestCommitWhoseSyncsHaveDoubledUsesItsWholeTimeout` shows the abort with fixed syncs, beside an equal commit with a longer timeout that succeeds in time.

## A failover outlasts the default timeout

`TestFailoverOnSlowDisksIsNoUnavailableGroup` failed with seed 11. Its syncs take 0.3 to 1.8 s. The first election ended 5.2 s
after the kill, and the group had a leaseholder of the next term at 9 s. The get, whose key a transfer had locked, reached its timeout
of 10 s. Another election ended at 9.5 s, and its group was not identified.

With fixed syncs, the new lease begins after 8.6 s at 1.8 s per sync and after 12.1 s at 2.5 s, each with one election. So a failover needs
nearly five syncs in succession. No fix was tried. `TestFailoverOnVerySlowDisksEndsWithinTheDefaultTimeout` shows it.

## Not reproduced

`TestMajorityWithSlowDisksDecidesEveryCommit` was reported to fail with some of these seeds. It passed with all 60, on the commit
that fixed [the failover over a slow link](../replication/failover-over-a-newly-slow-link.md). The reported failure was not traced.
