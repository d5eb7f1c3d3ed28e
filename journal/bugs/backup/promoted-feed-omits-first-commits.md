# The first commits after a promotion were in no change feed

**Found by** a model that wrote none of the code, testing promotions.

**Symptom.** `changes --after HISTORY_START` failed for good with `history expired`, after 4 of 12 promotions beside clients.

**Cause.** Turning the feed on waited for all groups to record, except in a closed cluster. A group could therefore begin after the opening.

**Fix.** That wait also runs in a closed cluster.

**Rejected.** Proposing the recording ahead of the first write would miss a group that is in a handover, or that applies any other entry
first. Three versions of the test passed without the fix, because an idle group starts to record before any write can reach it.

**Test.** `TestFeedOfARestoredClusterHasItsFirstCommit` failed before. The original script passes.

**Cost.** The opening waits for one more entry in each group.
