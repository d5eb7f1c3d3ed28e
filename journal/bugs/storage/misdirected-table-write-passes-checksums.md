# A misdirected write passed the checksums of a table

**Found by** a model that wrote none of the code, trying other systems' public bug reports on dec039d.

**Symptom.** 32 KiB of a table on the leaseholder were replaced by the same offsets of an older table. 13 of 40 balances were
then stale without an error, and an add copied them to all replicas.

**Cause.** Pebble's checksum covers a block's content, but neither its file nor its offset. Reads, merges and snapshots relied on it.
The parity file had the same flaw: given that of another small table of equal size, a repair overwrote the table with the other one's rows.

**Fix.**

- A table ends with the offset and checksum of each block, and a digest of that list, the footer and the file number. Pebble assigns
  the number at the ingestion, so the digest is completed just before the file gets its name. That also detects a whole small table under a wrong name.
- The file system that all readers share checks each block against the list.
- Older tables have no list. Their reads are compared with the sector checksums of the parity file.
- A repair writes only patches after which the table is valid. If the table is valid without them, it replaces the parity file.

**Rejected.** Using the parity file for all tables leaves a new table unchecked until that file exists, and adds a read to each
read. A salt inside the table moves with the table.

**Limit.** An older table has only Pebble's checksums while it lacks a parity file, and trusts the one that it has. Merges replace such tables.

**Cost.** 12 bytes per block, on the disk and in memory while the table is open. One more sync per table, and a second CRC per block
that misses the cache. For an older table, that miss also opens and reads the parity file. The effect on speed was not measured separately.

**Tests.** `TestMisdirectedWriteIsRepairedOrFailsEveryReader` (gets, scans, merges and snapshots, in both formats),
`TestParityOfAnotherTableChangesNoTable` and `FuzzOverwrittenTableIsCorruptOrUnchanged`. The finder's script exits 0.
Two runs on real processes wrote up to 16 KiB of another table into 380 and 394 tables of both formats, on all three nodes and under load.
No store restarted, no acknowledged transfer was missing, and all balances matched.
