# Adds starved a put on slow disks

**Found by** a model that wrote none of the code, attacking the new rule for claims on real processes. dec039d has the bug too.

**Symptom.** With syncs of 100 ms or more on all nodes, 100 adds per second kept a put of their key waiting for its whole 20 s timeout.

**Cause.** A claim lapsed behind any lock that was 500 ms old. A lock lasts several rounds of consensus, so the oldest add always was, and no wound removes one that has committed.

**Fix.** A stalled lock must also be twice as old as the longest-lived lock that recently committed on its key. Span locks share one such measure per group.
Beside an undecidable add, the others commit quickly, so the 500 ms still apply. The time after which a read aborts a waiting commit follows the round time too.

**Test.** `TestLocksThatAreOldBecauseOfSlowDisksStarveNoWriter` fails without the fix for adds, conditions and span locks. The finder's script exits 0.

**Cost.** After a slow transaction has committed on a key, a writer can hold back its adds for up to twice that duration. Lifetimes above 5 s are ignored, so locks that all last longer can still starve a writer.
