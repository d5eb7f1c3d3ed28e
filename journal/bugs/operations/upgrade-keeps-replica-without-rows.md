# The upgrade keeps a replica that lacks rows

**Closed** by [online verification](../../operations/online-verification.md), which replaced the procedure below. It was what remained of [the stream that skipped rows](../recovery/restarted-row-stream-skips-rows.md), which a model that wrote none of the code found while testing repair.

**Symptom.** The finder's script made 0ed3f11 copy a node's replicas without 195 of 10,000 rows. 45 s after the upgrade of that cluster, `status` was healthy and the scrub had logged nothing.
An export lacked those rows only while that node held the leases.

**Cause.** Its tables are valid, and it has no record of the skipped rows. Only the simulation compares the replicas of a group.

| Option | Why not |
|---|---|
| Copy every replica again after the upgrade | Not built. The source may be the incomplete one, and a node does not record which of its replicas were copied |
| Compare digests at a log index | Not built. It needs a new log entry and new peer messages, and a rule for three different digests |

**Procedure.** A drain of one zone and a stop of another leave all leases in the third, so three scans compared the zones.
In that cluster of three nodes they lacked 195, 0 and 0 rows. The repair writes the differing keys again, because [emptying a zone can lose them](../placement/zone-comparison-empties-the-only-complete-zone.md).

**Test.** `TestReplicaThatWasCopiedWithoutARowServesIt` was the expected failure. It deletes the row from one store instead of running an old build, and also requires that emptying the node repairs the group.
