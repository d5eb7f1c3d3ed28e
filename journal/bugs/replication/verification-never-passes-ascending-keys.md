# Background verification never got past ascending keys

**Found by** a model that wrote none of the code, watching `parakv status` beside a journal of 1.2 MB/s.

**Symptom.** The pass stayed within the journal for as long as it grew, and the node's other groups got no pass either.

**Cause.** A pass reads 0.67 MB/s, and rows that were written after its start kept arriving ahead of its cursor.

**Fix.** Among keys from after its start, a pass pauses for at most a quarter of the time in which the page's keys were written. It tells that from the oldest version of each page's first key.

**Rejected.** A fixed ceiling still has to skip the new rows, and cannot stay below the history horizon. The last key of a span says nothing about a journal within it.
Leaving all new rows unpaced would add their whole rate to the cost of a workload with random keys. The timestamp in a page's end key is that of the horizon for old rows.

**Test.** `TestBackgroundVerificationOvertakesAscendingKeys` failed before, with a long and a short retention.
