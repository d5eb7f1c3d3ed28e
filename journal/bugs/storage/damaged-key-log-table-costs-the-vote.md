# A damaged key log cost a node its vote

**Found by** a model that wrote none of the code, testing storage at dec039d.

**Symptom.** With one node down, a table with only the key log was truncated on another. That node quarantined its intact log and
checkpoints, and no range served.

**Cause.** A log-only store still read its format version, its horizons and its newest timestamp. Those keys lie within the bounds
of every key log table. The failed read counted as lost metadata.

**Fix.** A log-only store neither reads nor flushes any keyspace but the metadata. Its version is in the name of a file, and it serves no
reads, so it needs no horizons. There is no cost.

**Limit.** A table that has checkpoints beside the key log is still needed.

**Test.** `TestStoreWithLostRowsNeedsOnlyItsTablesWithMetadata` truncates all other tables. The finder's script exits 0.
