# One nearly full disk stopped all puts and adds

**Found by** models that wrote none of the code, reading the journal and trying other systems' bug reports.

**How it showed.** With one of three nodes below its reserve, all 16 ranges returned `DISK_FULL`. Killing that node restored them.

**Cause.** A leaseholder took the highest storage pressure of any live voter.

**Fix.** A group refuses puts and adds only without a live majority on other disks. A full node gives up its leases. Below half of its reserve,
leaders suspend it: it gets heartbeats, but no entries or snapshots. It resumes when the other follower is unreachable, log-only or
behind, or when nothing has committed for 1 s. Placement moves a replica that is its group's only unhealthy one, or such a node could never be decommissioned.

**Tests.** `TestOneFullDiskRefusesNoWrite` and `TestNodeWithAnExhaustedDiskIsDecommissioned` fail without the fix. The finder's script passes.
Two tests asserted the veto. `TestFullDisksOfAMajorityAbortTheWholeTransferButNoDelete` and `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes`
make the same checks with a full majority.

**Failed attempt.** The server test first filled three disks to exactly half of the reserve, and failed in 1 of 23 runs, probably because a suspended node
missed the deletes. A group that refuses puts therefore suspends no follower that is nearly current. One that is far behind still misses them, so the
test fills the disks to 78%.

**Rejected.** Suspending at the reserve itself: of three equal disks, the first to fill would miss the deletes that free the other two.

**Cost.** Commits beside a suspended follower are on exactly two disks, and its groups accept no handover. Once far behind, it receives no deletes, so it needs more space,
a move or a rebuild. If another node fails meanwhile, puts are refused.

**Open.** `TestDeletesReachAnExhaustedFollowerThatIsFarBehind` is expected to fail. Such a node could take a snapshot once the rows that it lacks fit its
free space, but no source can tell their size without reading them.
Three other designs were rejected without a run. Sending it the entries that fit spends its last space on puts, which never returns. Sending it only the deletions frees nothing,
because a replica with a row gap must not collect. Clearing its rows always works, but gives up a third copy without an operator, who can do the same by emptying the node.
A later build suspended a follower only once it was scarce. With 30 of 256 MiB free on one node, its groups then refused all of 600 puts, because those would reach an exhausted disk. That is the original bug, so it was not kept.

A later review built nothing either. Resuming the node once its missed entries include deletes would pass the test, but works only while the leader still has those entries, at most 128 MiB.
In general the node must store the surviving puts that it missed before its gap closes, and it may collect only after that. If those exceed its free space, every order of whole-group steps fails.
A fix therefore has to collect within the completed intervals of a copy, and to fetch first the intervals that shrink. Dropping a deletion too early there would bring a deleted row back, so it needs a design and a model check of its own.
