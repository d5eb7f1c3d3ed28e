# A commit after a majority loss locked healthy keys

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** Both followers of a group were killed. A transfer that began 10 s later, with its record in that group, was ambiguous, and its
keys in healthy groups stayed unreadable.

**Cause.** An event loop knew of an outage only after one of its own calls had failed, and forgot it after 5 s. The check also omitted the groups of scanned spans.

**Fix.** A replica that has had no leaseholder for 400 ms reports that to all nodes, and repeats it. Each loop then asks the group's replicas, and begins
an outage unless a leaseholder answers within 200 ms. So the reports of a follower that is merely cut off delay nothing. A commit checks its scanned spans too.

**Tests.** `TestFirstCommitAfterAMajorityLossLocksNoHealthyKey` and `TestCommitThatScannedAGroupWithoutAMajorityLocksNoHealthyKey` fail without the fix.
`TestOutageReportsOfACutOffFollowerDelayNoCommit` covers false reports. The finder's script exits 0.

`TestGroupWithoutAMajorityRejectsWhileOthersServe` expected the ambiguous result, and was changed to expect the definite one.

**Failed attempt.** At first a reported outage refused calls at once, also in the probe interval after the group's recovery, which three existing tests detected.
A loop's first call therefore probes again and waits up to 200 ms, without a lock.

**Cost.** A new peer message. During an outage, every loop probes the group, whether or not it has calls for it.

## Three silent replicas

If all three replicas were paused, or cut off from the coordinator, nobody reported it. The check also omitted the groups of pipelined writes that were still in flight.

**Fix.** A commit first confirms each leaseholder that has not responded to its loop for 1.5 s, unless the two nodes exchange heartbeats anyway. All waiting commits share one request per group.

**Rejected without a trial.** Heartbeats between all nodes would load an idle cluster. Reports by the system group would miss its own nodes, and a partition of the coordinator.

**Tests.** The six cases of `TestFirstCommitAfterAllReplicasFallSilentLocksNoHealthyKey` failed before the fix. `TestCommitConfirmsOnlyRoutesWithoutARecentResponse` bounds its cost.

**Cost.** In a cluster of more than three nodes at low load, a commit can take one more round trip. The first refusal comes after about 2 s, and the later ones at once.
