# A start of 9d3c639 made later merges delete rows

**Found by** a model that wrote none of the code, following up suspected losses at dec039d.

**Symptom.** After an upgrade, 9d3c639 was started once and rejected the store's version. Back on dec039d, 8 of 24 clusters
silently lost up to 56 rows, and 11 had nodes that panicked.

**Cause.** The version was a row inside Pebble, so a binary had to open the store for writing to reject it. 9d3c639 ran a
compaction meanwhile, whose output could reach from the lower tier into the upper one. The layout took a table's tier from its first
key. A merge of the upper tier then did not read that table, but excised its keys.

**Fix.**

- All four earlier releases begin by locking the file `LOCK`. A node replaces it with a directory before it changes anything.
- Their error for that suggests a stale lock, which an operator may remove. So the store also has a file whose name holds its version,
  and which their Pebble rejects as a malformed marker before it reads the manifest. The node checks that name first, so it leaves the
  store of a later release untouched. The file is durable before the first flush or merge, which the row was not.
- The layout has one entry per tier for such a table. The existing removal of the keyspace between the tiers then splits it.
- Before each excise, a merge asks Pebble which tables it would cut, and fails if it has not read one of them.

**Not possible.** Rows that dec039d has already excised are gone from that store.

**Cost.** Store format 5. The first error of an old binary is misleading, and cannot be changed.

**Tests.** `TestTableThatSpansBothTiersLosesNoRow`, `TestMergeExcisesNoTableThatItsLayoutOmits`,
`TestEarlierReleaseFailsBeforeItChangesTheStore`, `TestStoreOfALaterReleaseIsRejectedUnchanged` and
`TestEarlierReleaseCannotLockAnUpgradedDataDirectory`. The finder's script exits 0. So does a copy in which dec039d and
9d3c639 do all steps up to the return, which the new binary makes (three clusters each).

**All four releases.** A cluster of each was backed up and then killed under load, after 48,000 to 63,000 acknowledged transfers. The new binary had all of
them and the right balances, with each node stopped in turn, and restored the backup. Starts of all four then changed no file.
With the directory `LOCK` removed by hand they failed too, and deleted from the store only the parity files of tables that no longer existed.
