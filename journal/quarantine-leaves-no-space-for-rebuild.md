# A quarantine can take the space of its rebuild

Open. Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** One table was truncated on a disk that was 63% full. The node replaced itself, its rebuild filled the disk, and every range stayed under-replicated.

**Cause.** The quarantined store and the new one share the disk, and the zone had no other node.

**Not fixed.** No change was tried, because both stores cannot fit. Deleting the old one would break the promise that quarantined data is never deleted, while the groups have only two other copies.
Staying log-only would rebuild nothing either. The docs advised removing the directory only once the cluster is healthy, and name this case too now.

**Test.** `TestQuarantineLeavesSpaceForTheRebuild` is the expected failure.
