# Deletes were refused below a quarter of the reserve

Found by a model that reviewed [the fix for deletes on full disks](deletes-on-full-disks-stop-every-node.md).

**Symptom.** With up to 768 MiB free, a full cluster refused deletes for good. One such follower sufficed. With three full disks, all leases also stayed on the last to fill.

**Cause.** The threshold was fixed, so it did not tell the space that deletes had used, which returns, from what other files or live rows had.

**Fix.** A node is critical once it has grown by more than is still free above a margin. That growth is deletions and outcomes, so the state ends by itself. Only a disk without the margin
stays closed, and its groups commit without it. A lease returns to a full disk that is no fuller than its holder's.

**Tests.** `TestDeleteCommitsBelowAQuarterOfTheReserve` was the expected failure. `TestOneDepletedFollowerRefusesNoDelete` and `TestLeaseReturnsBetweenFullDisks` fail without their fixes.
`TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` has no floor on its free space again, and at most the quota of dec039d. It passed 18 of 18 runs.
Without the floor, its earlier quota of 8/7 of the values failed 8 of 8: the store was larger than that disk.

**Rejected.** Suspending every critical follower. Of three equal disks, the first would fall far behind and could get a row gap when the second needs it. It would then never collect its garbage.

**Limit.** A delete is a write, so a disk needs the margin: 1/16 of the reserve, and at most 64 MiB.

**Failed attempt.** `TestDeleteCommitsOnCriticalDisks` is an expected failure. A build without the refusal, but with the lock limits and [the append budget](large-deletes-exit-one-full-node.md), got
2,000 deletes of 16 KB on three disks with 16 MiB free. Two nodes exited with `ENOSPC`. A deletion and its outcome must stay for their retention, so some number of them fills any disk.
