# A merge of hot keys stopped the nodes after a replica move

**Found by** a model that wrote none of the code, testing storage at dec039d.

**Symptom.** Three nodes joined a cluster with a few hot keys. Within 26 s all three original nodes had exited with
`NextPrefix not permitted with upper bound`. No fault was injected.

**Cause.** Three rare paths of a merge step met. A key whose history fills a table gives the step an upper bound with a version
suffix. A range deletion, which each departing replica leaves, makes the step read through a Pebble iterator. And 1,024 expired
versions of an earlier key make it call `NextPrefix`, which Pebble rejects under such a bound. Each path had a test, but no test had two of them.

**Fix.** `tierIterator`, through which the store uses every Pebble iterator, seeks to the successor of the prefix if its bound has a
suffix. No caller needs to know the restriction. There is no cost.

**Tests.** `TestMergeSkipsLongGarbageBetweenAClearedSpanAndALongHistory` is the case itself, in both tiers.
`TestRandomMergesOfClearedSpansLongGarbageAndLongHistories` compares scans with a model; 6 of its 16 seeds failed without the fix.
The finder's script exits 0.
