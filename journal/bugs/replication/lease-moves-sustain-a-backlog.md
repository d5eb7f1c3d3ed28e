# Lease moves sustained the backlog of a stall

**Found by** a model that measured the release: 60 nodes at 50,000 transfers/s failed 176,948 transfers after three stalls of all disks.

## Symptom

Near its peak load, a cluster kept failing transfers after a stall, a pause or a burst, and elected dozens of leaders although no node had failed.

## Cause

Three faults formed a cycle. [The trace](../../performance/shared-stalls.md#the-collapse) has the measurements.

1. A leader that drained a backlog had shard lags of 30 to 85 ms, and its followers a third of that. It took this for jitter and moved its leases, which added to the backlog.
2. A coordinator compared a stall of its disk with reports from before that stall, and declared itself slow. In a congested cluster it asks a leaseholder only twice per second,
   and once it counted as stalled it asked nobody.
3. An election that met the next stall outlasted it by up to 1 s. The candidate's timer ended during its own sync, so it discarded the votes that were waiting for theirs.
   The pre-votes of all three replicas then succeeded together, and split the next vote. Nearly every transfer waited for those groups.

## Fix

1. The shards' lag counts as jitter only above the congestion delay, and any other delay above a twelfth of it. The other detectors already used that delay.
2. The peak lag that both other zones reach in their newest reports raises the congestion delay and the limits of a slow or stalled node.
3. A replica's campaign timer restarts while it waits for its own sync.

The first version applied the whole congestion delay to all jitter. A leader that paused then kept its leases beside one noisy replica, in 3 of 16 seeds of
`TestStarvedLeaderAmongNoisyPeersPassesItsLeaseToTheBetterOne`.

After a stall that two zones share, real jitter is detected up to about 6 s later.

## Test

Each failed without its fix: `TestBacklogAfterAStallOfAllDisksMovesNoLease`, `TestOutdatedReportsHideNoSharedStall` and `TestElectionEndsWithAStallOfAllDisks`.
In the last, the slowest transfer exceeded the stall by 318 to 967 ms before, and by at most 128 ms after.
