# An abandonment made recently deleted keys read as if they had never existed

**Found by** the simulation, once its checker applied to runs with an abandonment and deletions.

**Symptom.** After an abandonment, a read of a key that was deleted seconds earlier returned no commit timestamp. That is promised only beyond the history retention.

**Cause.** The abandonment raised each store's history horizon, [for a rollback to v0.1.1](abandonment-beside-v0.1.1-ends-no-feed.md). The store treats a deletion below that horizon as collected.

**Why no seed had shown it.** The history took the cluster's own deletions from the feed, which an abandonment ends. So seeds with deletions switched off the whole effect of an abandonment on
the history. And 200 consecutive seeds had no abandonment at all.

**Fix.** The history horizon no longer follows an abandonment. v0.1.1 refuses the earlier snapshots by their [node bits](abandonment-time-precedes-lost-commits.md) instead.
The simulation takes deletions from the replicas' stores, which also checks the feed against them, and the switch is gone.

**Tests.** `TestAbandonmentKeepsTheTimestampOfARecentDeletion`. `TestAbandonmentSeedsKeepEveryGuarantee` abandons a dead node in every fourth seed, and is what found the bug.

## A rollback

The fix has a cost, which a model that wrote none of the code then showed on processes. After a rollback to v0.1.1, a read at a converted time before the abandonment succeeds, with the rows that survived.
That is open. It needs a rollback to a release that behaves so after its own abandonments, whereas the old bug followed every abandonment. None of these was built:

| Option | Why not |
|---|---|
| Raise the horizon at cluster version 1 | It brings the old bug back there |
| Store a raised horizon for v0.1.1, and the true one under another key | v0.1.1 can import a copy that lacks rows between the two, and leaves both keys unchanged. The next upgrade would then lower the horizon over missing rows |
| Raise the time of `HistoryStart`, which v0.1.1 checks | The ages of restored rows are derived from it |
