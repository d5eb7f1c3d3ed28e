# A continuous backup continued after an abandonment, and restored half of a transfer

**Found by** a model that wrote none of the code, testing backups.

**Symptom.** The backup had a transfer that the abandonment lost. It appended later commits, and restored a ledger that did not balance.

**Cause.** Feed positions stayed valid although the history below them had changed.

**Fix.** The history ID of an abandonment now holds its time, and every earlier position fails with `HISTORY_EXPIRED`. Earlier releases drew
odd IDs, so an even one marks the new meaning, and no format changes. A leaseholder serves no changes while it knows of an abandonment that
its directory lacks.

**Test.** `TestAbandonmentEndsTheEarlierPositionsOfTheFeed` failed before. The original script passes.

**Cost.** Every abandonment ends all feeds, backups and standbys, because a disk without signs of loss may still be a volume snapshot. Feeds
stall while the system group cannot record it.
