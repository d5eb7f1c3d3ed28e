# A decommissioned or abandoned node rejoined after damage

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** A table was damaged during a decommission. The command reported success, while the process had rejoined as an active node. An abandoned node with a damaged log rejoined too.

**Cause.** The store that follows a quarantine was admitted whatever the state of its predecessor.

**Fix.** The admitting node checks that state. The new store waits during a decommission, and then exits like its predecessor. The quarantine is still recorded, because groups may wait for that node.

**Tests.** `TestDecommissionedNodeWithDamagedDataDoesNotRejoin` and `TestAbandonedNodeWithDamagedDataDoesNotRejoin` failed before. Both of the finder's scripts exit with 0.

**Cost.** If the zone's other nodes fail meanwhile, the store joins only after `node activate`. A data directory that has also lost `peers.json` counts as an empty one.
