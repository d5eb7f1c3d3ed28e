# An accepted `min_cluster_time` broke the clock

Found by a model that wrote none of the code, testing guards and invalid input.

**Symptom.** `SetRestore` accepted a time in the year 2112. After a restart, commits got lower timestamps than earlier ones, and were invisible.

**Cause.** A clock ignores timestamps above a limit, and the call accepted any value up to that same limit. The clock then ran past it.

**Fix.** The call refuses a value that is ahead of cluster time and over 10 years ahead of the node's wall clock. A bound on each step would have let repeated calls add up.

**Test.** `TestRestoreCannotMoveClusterTimeToItsLimit` failed before. The finder's script passes.

**Cost.** The backup of a cluster whose clocks were over 10 years ahead restores only on nodes whose clocks are within 10 years of it.
