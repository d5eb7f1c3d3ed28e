# A decommission was accepted without disk space for its replicas

Suspected by a model that read the placement code, and confirmed in the placement model.

**Symptom.** With only full disks elsewhere in its zone, a node began its decommission. No copy starts to a full disk, so it could not finish.

**Cause.** The check required another active node in the zone, but not its space. The docs also claimed the drain's rule for full disks, which [a decommission does not need](../storage/drain-accepted-beside-full-disk.md).

**Fix.** The decommission of a responding node with replicas is refused, with the remedy, unless another active node of its zone has space.

**Test.** `TestDecommissionIsRefusedIfNoReceiverHasDiskSpace` fails without the fix.

**Limit.** Placement knows no disk sizes, so a receiver can still fill during the copies. They then wait for space.
