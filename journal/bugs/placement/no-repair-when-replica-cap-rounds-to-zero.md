# A large cluster with few groups never repaired them

Found by a model that wrote none of the code, testing replication.

**Symptom.** With 27 nodes and one group, a lost replica was never rebuilt.

**Cause.** A repair target may have four times a node's share of the replicas. Integer division made that zero.

**Fix.** The share is at least one. Rounding it up was not used, because that would raise the limit of every cluster.

**Test.** `TestLargeClusterWithOneGroupRepairsIt` failed before. The finder's script passes. The fix has no cost.
