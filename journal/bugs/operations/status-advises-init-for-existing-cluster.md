# Status advised `init` for nodes of an existing cluster

**Found by** a model that wrote none of the code, by reading.

**Symptom and cause.** If every endpoint was starting or waited to rejoin, `status` told the operator to create a cluster. Such a node reported no cluster ID, although it knew one.

**Fix.** It reports that ID, and `status` names the cluster. A wholly empty node cannot know, so the advice for it mentions an existing cluster first.

**Test.** `TestStatusAdvisesNoInitForANodeThatWaitsToRejoin` fails without the fix, which has no cost.
