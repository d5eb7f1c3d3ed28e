# A partial partition kept the lock of an aborted transaction

**Found by** a model that wrote none of the code, testing the core on real processes.

**Symptom.** A leaseholder lost its links to all replicas of another group, and kept its leases. A transfer in flight had its lock there and its record key in the other group.
The balance could be neither read nor overwritten until the partition ended, although `GetOutcome` had answered "aborted" and every group served.

**Cause.** Only the lock's leaseholder can ask for the recovery, and it used only the replicas of the record's group as relays.
The queries of a record's leaseholder had the same gap, which left a staged transaction undecided.

**Fix.** If a node suspects a majority of the group, it probes the nodes that share a group with it. One that reaches the leaseholder makes its `Recover` and `Query` calls.
The messages are those of a relayed call. A node of an earlier release answers with a redirect, which is ignored.

**Rejected,** by reading the code. Moving the lease needs the same probes, and the successor may be cut off from a third group.
Passing all calls through a proxy would change every request's path for no gain, because clients can use another coordinator.

**Test.** Three of the six cases of `TestRecoveryCrossesAPartitionBetweenALeaseholderAndAWholeGroup` failed before the fix. In all six, a read now takes under 0.6 s of virtual time. The finder's script exits 0.

**Cost.** While a recovery waits for a group without a majority, each event loop sends ten probes per second for that group to each such node.
