# A slew after a clock correction suspended expiry

**Found by** a model that wrote none of the code, testing [the fix for slewed clocks](slewed-clock-shortens-ages.md), which caused it. No release has it.

**Symptom.** All wall clocks were stepped by 50 minutes, and one was later slewed by 1%. A rule of 15 s had not deleted a new row after 75 s.

**Cause.** Messages and node records have one sum of the recent steps, with one end. Each 100 ms of drift moved that end to the present, so the old correction was discounted from every age again.

**Fix.** Each node remembers the sum after its latest change that was no drift. That part stops counting one age after its own end. The knowledge stays in memory, so no format changes.

**A second trigger.** [The stored lead of a ceiling](slow-syncs-beside-a-wrong-wall-clock-step-cluster-time.md) renewed the sum too, at each restart of a node with syncs of 1.5 s.
If the sum is a minute or more, a peer now treats such a lead like drift. `TestRestartAfterSlowSyncsRenewsNoCorrectionOnItsPeers` failed without that. With the finder's script, the row was deleted after 19.3 and 19.8 s.

**Rejected.** Adding no drift after a correction would delete rows early again.

**Limits.** These only delay deletions:

- A node that starts after very slow syncs, during the slew, or within one age after either, discounts the whole sum for one more age.
- A node of an earlier release, and a backup, discount the whole sum until one age after the slew.

**Test.** `TestDriftDoesNotRenewAnEarlierCorrection` failed without the fix. With the finder's script, the row was deleted after 16.2 s.
