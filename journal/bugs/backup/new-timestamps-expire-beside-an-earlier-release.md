# Beside an earlier release, timestamps from after an abandonment expired

**Found by** a model that wrote none of the code, testing [the change of the node ID offset](abandonment-time-precedes-lost-commits.md). No release has the bug.

**Symptom.** During a rolling upgrade from v0.1.2 or v0.2.0, an export or a feed directly after `node abandon` failed with `HISTORY_EXPIRED`. While the system group
waited for another node, so did reads at new commit timestamps, for 5 to 8 of 29 keys.

**Cause.** This release refuses the present offset once it knows of the abandonment. The earlier ones issue it until the directory has the record.

**Fix.** The command waits for the record at every cluster version, and after 10 s says that it is pending.
`TestAbandonmentAtTheLatestVersionReturnsOnceItIsRecorded` failed in 2 of 2 runs without that. The cost is that wait.

**What remains.** While the system group cannot record the abandonment, the reads still fail, and so does the finder's script, which builds that case.
`TestUnrecordedAbandonmentKeepsALaterTimestampOfAnEarlierRelease` is the expected failure.

| Option | Why it was rejected |
|---|---|
| Accept the present offset until the record | A lost commit from clocks that were ahead has the same bits, so a read there would return a wrong answer |
| Return `UNAVAILABLE` for it | The read still fails, and no retry succeeds once this release has written the record |
| Refuse the abandonment beside v0.1.2 and v0.2.0, as beside v0.1.1 | The waiting groups would serve nothing until every running node is upgraded, whereas now only reads at chosen timestamps fail |
