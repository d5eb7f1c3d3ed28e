# A cluster that served without its system group could not be backed up

**Found by** a model that wrote none of the code, testing the operator's tools. v0.2.1 has the bug.

**Symptom.** Two nodes of the system group were down, and every data group had its majority. `backup` left an incomplete backup, and a restarted continuous backup did not advance.

**Cause.** [The check for an abandonment](abandonment-check-passes-without-the-system-group.md) waited for the system group at every cluster version.

**Fix.** Only v0.1.1 serves reads across an abandonment, and it cannot run at version 2. A directory at that version has every abandonment from before the finalization.
So if no node returns a current directory, the command asks for a cached one. A node returns it only at version 2, and only if each abandonment has its date.
A cached time can pass the check, but ends no backup, because the record of a pending abandonment may lower it. Exports share the check.

**Rejected.** Skipping the check at version 2 would continue a backup that has passed an abandonment of v0.1.1, if its command restarts only after the finalization.

**Tests.** `TestAbandonmentCheckNeedsNoSystemGroupAtTheLatestVersion` failed without the node's part. `TestCachedAbandonmentTimeNeitherPassesNorEndsAnEarlierSnapshot` covers the comparison.
The finder's script passes in 2 of 2 runs: the backup verifies, and the recovery point is 0.6 s old.

**Cost.** `GetRestoreRequest` has a new field, which earlier releases ignore. Without the system group, each check first waits for up to 4 s.

**What remains.** At version 1, a leaseholder may run v0.1.1, and the responding node may have missed the abandonment, so the check still waits. It also waits if all nodes
run v0.2.1 or earlier. `TestAbandonmentCheckNeedsNoSystemGroupAtTheInitialVersion` is the expected failure.
