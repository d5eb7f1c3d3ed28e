# The feed had a gap after it was turned off and on again

**Found by** a model that wrote none of the code, testing the change feed.

**Symptom.** After `settings set --change-retention 0` and at once `1h`, a feed from a new snapshot failed with `HISTORY_EXPIRED`, in 14 of
16 rounds.

**Cause.** A node publishes each change of the settings after a flush. Its groups still recorded when the second command checked them, and
stopped afterwards for the first. The node of a consumer could end its feed in the same way.

**Fix.** A leaseholder stops its recording only for a directory that the system group confirms as the latest, and serves no read of changes
from before that question until the stop is applied. A feed refreshes the directory before it reports that it is off.

**Rejected.** Waiting until all groups have stopped before the feed is turned on: a new leaseholder with an older directory could still
start and stop again. Confirming by directory version needs a new peer message.

**Test.** `TestLeaseholderThatLearnsLateThatTheFeedWasOffKeepsRecording` and `TestGroupThatIsStoppingItsRecordingServesNoFeed` each fail
without their half of the fix. The original script passes.

**Cost.** One read of the system group per group when the feed is turned off. Without that group, the others keep recording.
