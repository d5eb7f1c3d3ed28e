# An abandonment reported an only copy after it had become final

**Found by** the model that added [the sign `only_copy`](../storage/abandon-ignores-unreadable-table.md), as the remainder of that fix.

**Symptom.** `node abandon --accept-data-loss` executed, and then printed that some groups had rows on one disk only. A damaged table there ends those groups with all their
rows, although starting the abandoned node would have saved them.

**Cause.** Every abandonment needs `--accept-data-loss`, so that flag says nothing about this risk. The two other ways to lose whole groups needed `--accept-unavailable-groups`, and this one did not.

**Fix.** All three need that flag. The sign also compares the end of the other replica's log, because a log is compacted once all voters have an entry, not once they have applied it.
By its applied index alone, an up-to-date follower could have caused a refusal.

**Not built.** Reading all tables before the abandonment would take hours on a large node, with its groups unavailable, and would miss damage that arises before the copy ends.

**Tests.** `TestAbandonmentIsRefusedWhileOneSurvivorHasTheOnlyCopyOfRows` got exit code 0 before the fix. `TestAcceptedAbandonmentResumesTheGroupsOfAnIntactOnlyCopy` covers the flag.

**Cost.** An intact only copy needs the flag too. An operator who passes it beside a damaged table still loses those groups: two of their three copies are then gone, and the third is behind.
