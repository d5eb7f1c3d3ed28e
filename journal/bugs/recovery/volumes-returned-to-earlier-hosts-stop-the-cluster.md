# Two intact volumes that returned to their earlier hosts stopped the cluster

**Found by** a model that wrote none of the code, testing [an unreleased fix](two-outdated-disks-confirm-each-other.md) on real processes.

**Symptom.** Two volumes ran on other hosts, and then on their first ones again. Every range stayed unavailable, and `status` advised an abandonment.

**Cause.** Any run record that named another run than the log's latest counted as proof of a loss, also one that was older than the log.

**Fix.** A record counts as absent if its run is in the store's history, and every later run started at or past its end. The replicas then wait for both other zones, as after any move.

**The other proofs of a loss,** checked by reading:

| State | Result |
|---|---|
| A torn batch after a power loss | No damage, because each sector has its own checksum |
| The log ends before its end marker or its own run's record | A loss. Both are written after the sync |
| The record names a run outside the history | A loss, or a clone has run on that host. The two look the same, so the wait stays |
| A torn batch in a segment of log format 1, or a torn sector | Looks like a damaged synced batch, so the wait stays |

**Cost.** None.

**Tests.** `TestGroupServesAfterTwoVolumesReturnToTheirEarlierMachines` failed before. `TestOutdatedVolumesThatRanOnOtherMachinesWaitAfterTheirReturn` shows that a run elsewhere hides no rollback.
