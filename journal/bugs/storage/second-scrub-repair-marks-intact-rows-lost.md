# A second repair by the scrub marked intact rows as lost

**Found by** a model that wrote none of the code, following up suspected losses at dec039d.

**Symptom.** Twice, a read met damage that the scrub was about to repair. The second time, the node gave up its repaired store.

**Cause.** The read failed the store, and the scrub finished while it closed. The server found no damage to explain the failure,
and tolerates only one such failure per hour.

**Fix.** A read [repairs its own table](store-restarts-for-each-damaged-table.md). It waits for a running repair, and reads again also
if it finds nothing left to repair, so this race no longer fails the store.

**Cost.** If the disk delays the repair's write, that read waits too.

**Test.** `TestReadSucceedsIfTheScrubRepairsItsTableFirst`. The finder's script exits 0, without a restart of the store.
