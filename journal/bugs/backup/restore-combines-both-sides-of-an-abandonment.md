# A restore combined the commits on both sides of an abandonment of v0.1.1

**Found by** a model that wrote none of the code, testing [the end of such a backup](running-backup-passes-a-dated-abandonment.md).

**Symptom.** The backup had ended with an error, but its restore exited with 0 and a total of 270 instead of 300. A running consumer got no error until the finalization.

**Cause.** v0.1.1 lets a feed pass an abandonment, and stores no time for it. Neither the manifest nor a segment shows where the histories meet.

**Fix.** When its feed ends, the backup command asks the cluster whether the segments may pass an abandonment, and then writes `mixed-history.json`. `GetRestore` tells it
whether the time is exact or only an upper bound. A restore from an earlier snapshot, a follower and a promotion then refuse. `--until` proceeds with a warning, because
the operator can find the true time in the nodes' logs. The dating of the abandonment also changes the [node ID offset](abandonment-time-precedes-lost-commits.md), which v0.1.1 checks,
so running feeds end when the first node is upgraded.

| Option for the true time | Why it was rejected |
|---|---|
| The longest segment, as the trace of the outage | A backlog is cut by size, and any other outage looks the same |
| The last commit with the abandoned node's bits | It is only a lower bound, and a node without leases issues none |
| Compare the replay with the next snapshot | There may be none, and it reads the whole backup |

**Tests.** `TestBackupThatHasPassedAnAbandonmentEndsAtItsNextStart`, `TestOnlyAnAbandonmentThatTheSegmentsMayPassIsMarked`, and `TestBackupThatHasEndedAtAnAbandonmentStaysRestorable` for the ordinary case.
On processes, the backup and a consumer of v0.1.1 ended with the first upgraded node. The restore refused, and `--until` with an earlier time gave a total of 300.

**Cost.** The mark can be needless: if the abandonment of v0.1.1 precedes the whole backup, or if the backup ends at a lost commit from clocks that were ahead. Its restore then needs `--until`.

**What remains.** A location has no mark until this release's backup command has run against the upgraded cluster. Nothing else has the evidence.

**Wrong advice.** The error first advised any time before the log line of the abandonment. A model that wrote none of the code followed that on six nodes, and restored halves of transfers in 3 of 3 runs.
The histories meet where the feed stalled, so the error and the guide now name the recovery point from before the outage. Its control with a time before the crash was right in every run.
