# A voter that caught up wrote through its disk reserve

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** A node with a nearly full disk missed 400 MB of writes. After its start it imported rows until no space was left, and exited at each start.

**Cause.** Only a learner paused its rows on a full disk. A learner in turn kept appending and applying new entries, which the finder noted without a run.

**Fix.** Any replica pauses its rows below half of the reserve, and ends the stream after 30 s, so that the source can remove tables.
Its leader [suspends](one-nearly-full-disk-stops-writes.md) it, and a learner too. If the majority needs such a voter and it lacks over
256 KiB of entries, it gets only the state, and votes and appends with a row gap.

**Tests.** `TestSuspendedVoterRejoinsTheMajorityWithoutItsRows` and `TestLearnerWithAnExhaustedDiskGetsNoEntries` fail without the fix.
The finder's script passes with 109 MiB free.

**Failed attempt.** At first only the leader that had suspended the voter replaced its entries with the state. A variant of the script that kills a
leaseholder still filled the disk, because the successor sent all that it had retained. The first rejected append has the same effect.

**Rejected.** Pausing at the reserve itself: a replica with a row gap collects no garbage, so a short absence would keep a full node full after any deletes.

**Cost.** The node's groups stay under-replicated until it has space, or its replicas have moved.
