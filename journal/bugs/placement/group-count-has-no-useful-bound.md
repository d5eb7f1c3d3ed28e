# A large `--groups` stopped the cluster

**Found by** a model that wrote none of the code, as a lead.

**Symptom.** `placement set --groups 1000000` on three nodes with 20,000 ranges, which shared two cores, made one group per range. After 20 s every
put timed out, and `status` reached no node. A node's memory had grown from 110 MB to 700 or more after 40 s.

**Cause.** The only bound was the number of ranges, but a replica's memory and timers belong to a node.

**Fix.** `init` and `placement set` refuse more than 2,500 groups per node, which admits the 20,000 groups on 9 nodes of the benchmarks. At that bound, the
same three nodes stayed healthy with about 300 MB each, and a put took 25 to 42 ms with the start of its process.

**Test.** `TestGroupCountIsBoundedByTheMembers`, and the case `max_group_count` of the invalid layouts.

**Not covered.** A stored value is kept, also when the cluster shrinks. A cap in the planner would merge the groups of a running cluster at its upgrade.
