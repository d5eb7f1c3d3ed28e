# A software error discarded an intact store

**Found by** a model that wrote none of the code, following up [the omitted rows](copy-omits-rows-beside-large-values.md).

**Symptom.** The source of a copy logged `keyspace=2 holds no versions, outcomes or changes`. At the second time within an hour, it marked its rows as lost and quarantined them. No table was damaged.

**Cause.** A checkpoint had reused the freed row. Its decoding error matched `ErrCorrupt`, and `runStoreWithRepairs` took two such errors for damage although every table had passed its check.
Any other software error of that kind would have discarded the store of each replica that met it.

**Fix.** Rows are marked as lost only if the check of a table fails. A store is quarantined without that only if Pebble cannot read its manifest (`ErrCorruptManifest`). After any other repeated failure, the node exits and keeps its data.

The first version took a table that matched its parity for intact. A model that wrote none of the code replaced both files with another table's, and the node exited at each start.
The table's size and its own checksums now count too (`TestTableThatMatchesOnlyAForeignParityIsDamaged`).

**Tests.** `TestNodeKeepsItsIntactTablesAfterRepeatedCorruptionErrors` failed before, as did the cases with metadata of `TestExportKeepsItsRowsWhenLaterWritesReuseTheBuffer`.

**Cost.** A disk that returns wrong bytes only now and then makes its node exit, instead of replacing itself.
