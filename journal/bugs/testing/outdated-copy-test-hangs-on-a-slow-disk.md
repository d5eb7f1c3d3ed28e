# The test of an outdated copy hung on a slow disk

**Found by** a model that ran all tests on a busy machine.

**Symptom.** `TestCopyWithAnOutdatedSegmentIsRejectedUntilItIsRepeated` waited for 13 minutes for a node to reject its copy. The node was running on it.

**First suspicion.** The end marker had missed an outdated segment, which could lose commits.

**Cause.** The test outdates a copy by skipping files of equal size in a second pass. Its cluster is new, and on a slow disk the first pre-written segment was unfinished during the first pass.
Each segment then grew between the passes, so the copy was complete. The failed run's files agree: the log of a second node, which had not started yet, equalled its original in every byte.
The hang recurred in 5 of 12 runs of the package, six at a time. A delay of 10 ms per pre-written chunk also reproduces it.

**Fix.** The test first waits until each node uses a pre-written segment. It also waits for a sync on each node between the passes, because a commit needs only two.
Its assertions are unchanged, and it passes 3 of 3 runs with that delay, and 48 of 48 in eight processes on three cores.

**Cost.** None in the product, which is unchanged.
