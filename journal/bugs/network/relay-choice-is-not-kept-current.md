# A coordinator chose the slower of its link and its relay

**Found by** a model that wrote none of the code, testing the [relay around a slow link](degraded-links-are-not-detected.md) on three real nodes.

| Symptom | Cause | Fix |
|---|---|---|
| A link with 1 s of latency lost its relay after seconds, for good | Any direct response of the leader reset the route. No Prepare was overdue again, because the round time followed the slowest link | `setRoute` keeps the relay of an unchanged leader. The overdue age follows the nearest zone |
| 30% of the interactive transactions failed there | The same round time, of 4 s, exceeded their timeout | A link counts for at most the nearest one plus the lease duration, since a leaseholder is that close to a follower |
| The relay became slow after the link had healed, and 17% of the transfers failed. v0.1.2 failed none | Only the hold time, of up to 64 s, started a comparison | An overdue relayed request or a slow relay starts one too, at most once per second |
| A third of the gets of a coordinator without writes took 2 s | Only a Prepare started a comparison | A read outside the bulk lane does too |

Comparisons are now closer than a slow link's round trip, so each has its own call ID, and a late response cannot end a later one. A relay
that redirects to the same leader is dropped. No message changed.

The original scripts for the high latency and the slow relay then had no failure, and no call above 320 ms after their last fault, on busy cores.

**A wrong guess:** that a small read has no credit. It takes spare credit, so the first version of the rule never matched a get.

## Test

`TestCoordinatorKeepsItsRelayBesideALinkWithHighLatency`, `TestCoordinatorLeavesASlowRelayBeforeItsHoldTimeEnds` and
`TestCoordinatorThatOnlyReadsUsesARelay`. Each failed without its fix.
