# Read errors made an uncompared node give up the last copy of a row

**Found by** a model that wrote none of the code, reading the [recovery from unreadable files](unreadable-file-ends-node-at-each-start.md).

**Symptom.** Two stores of v0.1.2 lack a row. The third starts upgraded while reads of its manifest, or of one table, return `EIO` for 40 s.
It quarantined its store, and joined under a new ID. After the errors had ended, `verify --keep rows` found nothing, and the key was absent.
After a damaged table, a full disk then also deleted that quarantine.

**Cause.** The node asked its peers only for known differences, and only for files other than tables. The reason was that the repair delay would replace it anyway, which is false in a zone without another node.
The deletion of a quarantine assumed that two current voters have all rows.

**Fix.** One rule: a store may have a last copy while any replica is uncompared or has a difference.

- `peers.json` records the opposite as `is_redundant`, because the store may be unreadable when it matters. Earlier releases ignore the field, and drop it at their start, which is the safe side.
- Without it, the node exits at an unreadable file or table, and keeps its data. With a table it still becomes log-only if the cluster is not intact, because a group may need its vote.
- Such a store's quarantine gets no `REPLACED`, and so is never deleted.

A status field for uncompared groups was the alternative. No released peer would have reported it.

**Tests.** `TestUncomparedNodeKeepsItsDataDuringReadErrors` and `TestFullDiskKeepsTheQuarantineOfAnUncomparedNode` fail without the fix.
On three processes with injected read errors, `verify --keep rows` now restores the row after both kinds of file.

**Cost.** From the stop of an earlier release until the first comparison, a node with an unreadable file needs an operator instead of rebuilding itself.

**Limit.** A table with wrong checksums beyond its parity still makes the node give up all rows. The quarantine keeps the intact tables, but no command reads them.
`TestDamagedTableKeepsTheLastCopyOfARowInAnotherTable` is expected to fail. No fix was attempted: a store would have to serve its intact tables to a comparison, although a damaged one may hide newer versions.
