# An abandonment beside a node of v0.1.1 ended no feed

**Found by** a model that wrote none of the code, testing the fix for [snapshots](snapshot-spans-an-abandonment.md).

## Symptom and cause

A continuous backup had a transfer that an abandonment lost, continued, and restored balances with a total of 270 instead of 300.
v0.1.1 records an abandonment without its time, and serves every earlier feed position. There were three ways into that.

| Order | Fix |
|---|---|
| v0.1.1 records the abandonment, and the nodes are upgraded or restarted later | Any later node that finds a record without a time stores the present time for it, among the directory's commands. Until then a leaseholder serves no changes, and counts from its own start for reads |
| The abandonment happens while a node runs v0.1.1 | `node abandon` refuses, and names the nodes to restart. At cluster version 1, a node refuses a request without `releases_checked`, so an earlier command abandons nothing in a mixed cluster |
| The nodes return to v0.1.1 after the abandonment | The time raises each store's change and history horizons, in a collection round that starts at once. v0.1.1 checks both |

The opening of a restored cluster asked only one node for an abandonment. If that one runs v0.1.1, it now asks a later one.

Rejected: v0.1.1 refuses positions below `HistoryStart`, so the record could raise that. But a running feed passes the new value
before the record arrives, and the ages of restored rows and the origins of timestamps depend on it too. A check in the backup
command would not protect the documented upgrade, which replaces that command last.

## Test

`TestRestartedNodeKnowsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecorded` was an expected failure.
`TestAbandonmentThatAnEarlierReleaseRecordedEndsTheEarlierPositions` fails without the stored time, and without either raised horizon.
`TestPlanWithARunningNodeOfAnOutdatedReleaseCallsNoNode` and `TestAbandonmentNeedsCheckedReleasesAtTheInitialVersion` cover the refusals.

The script of [the first report](feed-continues-after-an-abandonment.md) ran on three processes in each order, with the backup command of v0.1.1:

| Order | With v0.1.2 | With the fix |
|---|---|---|
| Abandoned on v0.1.1, then upgraded, then the backup continues | Restores a total of 270 | The backup ends |
| One survivor on v0.1.1 | The backup ends, but only because a later node leads one of its groups | Both commands refuse. After that node's restart the abandonment succeeds, and the backup ends |
| Abandoned after the upgrade, then rolled back, then the backup continues | Restores a total of 270 | The backup ends |

## Cost and limits

The true time of an old record is unknown. So a cluster in which v0.1.1 or an earlier release has ever abandoned a node ends its feeds,
backups and snapshots once, when its first node is upgraded, also those that began after the abandonment.

An abandonment in the middle of an upgrade needs the remaining restarts first.

A node of v0.1.1 that was down during the abandonment, and starts again without an upgrade, still has that release's bug: its store lacks the
horizons, so as a leaseholder it serves earlier snapshots, and earlier feed positions to a coordinator of its own release.
