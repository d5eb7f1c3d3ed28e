# An idle connection closed during a stall of all nodes

**Found by** a full test run on a busy machine, in which `TestOverdueCommitIsAmbiguousOnlyWithoutContact/silent_cluster` failed.

**Cause.** An idle connection counted a tick as a stall only if another connection had probed it since its previous tick. Their ticks have no fixed order,
so some counted as silence. Once it had closed, the busy connection saw no stall either, and failed its calls over.

**Wrong guess.** Late responses or yielding ticks were thought to stretch the contact timeout. The commit had returned on time.

**Fix.** A probe lasts while a ping is outstanding.

**Test.** `TestProbeLastsWhileAPingIsOutstanding` failed before. The cause comes from reading the code: beside busy loops, the original test failed in 1 of 750 runs before and in none of 750 after, which is too few to confirm it.

**Cost.** In a stall, a probed connection stays for the whole 3 s, even if the calls of the others have ended.
