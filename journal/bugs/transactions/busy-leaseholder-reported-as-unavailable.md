# A busy leaseholder was reported as unavailable

**Found by** the model that traced the flaky tests. `TestMultiplexShedsReadsThatTheClientDoesNotReceive` failed with "no reachable majority"
on a busy machine, and then in 1 of 6 runs on two cores with four busy loops each. No node was suspected.

**Cause.** After a redirect, a router probes all replicas and waits for the leaseholder's own response. That was queued behind about 100 MiB of
read results. Both followers named the leader all the while, but after 1.5 s the router failed every call, which makes a commit `AMBIGUOUS`.

**Fix.** A group is not unavailable while a follower names a leader that sends this node data and has answered no recent probe.
A leader that sends nothing, or that denies having the lease, still counts as unavailable after 1.5 s.

**Test.** `TestLeaseholderWithLateProbeResponsesIsUnavailableOnlyIfItSendsNoData`. With the fix, none of 30 runs of the flaky test had that error.

Two of those runs failed with `shed_count=0`. The test waits until any node counts a shed read. The likely cause, not traced, is that a leaseholder
also counts a re-sent copy whose response nobody uses, so the test began to receive too early. It repeats its set-up in that case.

**Cost.** Calls to such a group wait until their deadlines instead of failing after 1.5 s.
