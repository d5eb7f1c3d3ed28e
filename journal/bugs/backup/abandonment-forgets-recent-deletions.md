# An abandonment made recently deleted keys read as if they had never existed

**Found by** the simulation, once its checker applied to runs with an abandonment and deletions.

**Symptom.** After an abandonment, a read of a key that was deleted seconds earlier returned no commit timestamp. That is promised only beyond the history retention.

**Cause.** The abandonment raised each store's history horizon, [for a rollback to v0.1.1](abandonment-beside-v0.1.1-ends-no-feed.md). The store treats a deletion below that horizon as collected.

**Why no seed had shown it.** The history took the cluster's own deletions from the feed, which an abandonment ends. So seeds with deletions switched off the whole effect of an abandonment on
the history. And 200 consecutive seeds had no abandonment at all.

**Fix.** The horizon up to which deletions are garbage no longer follows an abandonment. v0.1.1 refuses the earlier snapshots by their [node bits](abandonment-time-precedes-lost-commits.md) instead.
The simulation takes deletions from the replicas' stores, which also checks the feed against them, and the switch is gone.

**Tests.** `TestAbandonmentKeepsTheTimestampOfARecentDeletion`. `TestAbandonmentSeedsKeepEveryGuarantee` abandons a dead node in every fourth seed, and is what found the bug.

## A rollback

**Found by** a model that wrote none of the code. v0.2.1 has the bug, because that fix did not raise the history horizon at all.

**Symptom.** After a rollback to v0.1.1, `get --at` a converted time before the abandonment returned 100, where it had returned 70. An export there succeeded too.

**Cause.** A converted time has no node bits, and v0.1.1 ignores the time of an abandonment.

| Option | Verdict |
|---|---|
| Raise the horizon at cluster version 1, and nothing else | It brings the first bug back there |
| Store a raised horizon for v0.1.1, and the true one under another key | v0.1.1 can import a copy that lacks rows between the two, and leaves both keys unchanged. The next upgrade would then lower the horizon over missing rows |
| Raise the time of `HistoryStart`, which v0.1.1 checks | The ages of restored rows are derived from it, and every earlier release raises its horizon to it |
| Raise the horizon at cluster version 1, and stop deriving garbage from it | Chosen. No horizon is ever lowered, and no format changes |

**Fix.** At cluster version 1, each store raises its history horizon to the time of the abandonment, and syncs it before `node abandon` returns. Copies carry it to new nodes.
While that horizon is not above the time of the latest abandonment, this release hides and collects only the deletions up to the retention, or up to the last one that any store has collected.

**Tests.** `TestStoreRefusesATimeBeforeAnAbandonmentAfterARollback` was the expected failure. `TestExpiredHistoryKeepsDeletionsUntilTheirRetentionEnds` and
`TestRaisedHistoryHorizonKeepsTheTimestampOfARecentDeletion` fail without either half of the fix. The finder's script passes, and so does a kill of all nodes with a rollback directly after the command.
On processes, the deletion kept its timestamp through the abandonment and a restart, and had it again after a rollback and the next upgrade.

**Costs.** Within the retention after an abandonment, a restarted node reports the timestamp of an older, uncollected deletion until its next round of collection. The other cost is below.

## A rollback after an abandonment beside v0.1.2 or v0.2.1

A model that wrote none of the code showed the wrong rows again on a node that ran one of these releases during the abandonment. Neither raises its history horizon.
At cluster version 1, `node abandon` now refuses while such a node runs, as it does for v0.1.1. `TestPlanWithARunningNodeOfAnOutdatedReleaseCallsNoNode` fails without that.

The cost is a restart of each such node with this release during the outage. On three processes, the waiting survivor restarted, the command then succeeded, and v0.1.1 refused all 16 reads.
The command of an earlier release lacks the check, and no command reaches a node that is down, so the [upgrade guide](../../../docs/guide/upgrades.md) has a step for those cases.

Another such model followed that step after an abandonment by v0.2.1, and v0.1.1 still served all 16 reads. A round of collection raised the horizon, but only the next flush stored it,
up to 15 minutes later, and a stop does not flush. A round that raises it for an abandonment now flushes at once, as the command does. That costs one flush per abandonment and node.
`TestStoreKeepsTheTimeOfAnAbandonmentByAnEarlierReleaseThroughACrash` fails without that, and the finder's script passes with it. A node that stops before that flush has ended still lacks the horizon.

## What no fix can give an earlier release

v0.1.1 cannot both refuse a time before the abandonment and report a deletion before that time. By its source:

1. It refuses a converted time only below the store's history horizon (`respondIfRetained`) or the directory's (`isHistoryExpired`, `recheckRead`). `CheckTimestampOrigin` accepts every converted time.
2. Each round of collection raises the first to the second (`startCollection`), and no stored state prevents the rounds of a serving cluster.
3. `PeekVersion` hides every deletion up to the first.

So whatever this release stores, v0.1.1 breaks one of the two promises, or does not start, which is what the finalization achieves. A missing timestamp is the lesser fault: the key is rightly absent, and no condition
depends on that timestamp. The other fault returns wrong rows, which can be parts of transactions.

v0.1.2 and v0.2.1 read the same horizon, so they now omit those timestamps too, after a rollback or a copy from this release. v0.2.0 always did. No store says which release will open it.
