# The time of an abandonment can precede the commits that it lost

**Found by** a model that wrote none of the code, testing formats, upgrades and storage. v0.1.2 has the bug too. **It is fixed for most continuous backups, and open otherwise.**

**Symptom.** One node was down, and the wall clocks of the other two ran 20 s ahead during a transfer. One of those was lost, and the other returned to an older disk with a correct clock.
After the abandonment, a feed continued from the lost commit and skipped a later one. A continuous backup did the same, and restored a total of 270 instead of 300.

**Cause.** The remaining nodes date an abandonment with their own clocks, and the feed refuses only the positions below that time. The clock ceiling that covered the lost commits was lost with them.
So a lead above the duration of the outage leaves a position valid.

**Fix.** A backup's oldest snapshot precedes the abandonment even if its position does not. The command already [compared the two at its start](running-backup-passes-a-dated-abandonment.md),
which ends a restarted backup. One that kept running, or was paused, still restored 270. It now repeats the comparison before it accepts the first event after a stall of a second,
because an abandonment that loses commits follows a wait for the operator. Its standby ends with it. The cost is one call to each node after such a stall.

**Tests.** `TestRunningBackupChecksForAnAbandonmentAfterAStall` fails without the check. On processes, the running and the paused backup now exit with 1 at the lost commit, one run each.

Commit d6d8184c had changed `TestAbandonmentEndsTheEarlierSnapshots` to read at the least clock of the remaining replicas, because the observer's leads it by 50 microseconds.
It reads at the observer's time again, and passes. `TestAbandonmentEndsTheSnapshotOfALostCommitFromClocksThatWereAhead` is the expected failure, with a lead of 20 s.

## What remains

A plain feed position or read timestamp stays valid, and so does a backup whose oldest snapshot was taken during the lead. The comparison also passes if no node responds to it.

| Option | Why it was not built |
|---|---|
| A later time for the abandonment | No remaining node knows a bound on the lead. A margin would refuse new feeds for as long, or move the cluster time |
| A history ID in the backup's manifest and beside each position | It closes the gap, but changes a stored format and the API, and consumers would have to store it |
