# `inspect` failed where a load balancer was the only route

**Found by** a model that wrote none of the code, testing the commands, together with [the failure of `status`](status-fails-behind-a-load-balancer.md).

**Symptom.** It reported the state `unavailable` and exited with 1 on a healthy cluster.

**Cause.** It read the record only through nodes that had listed their locks at their registered addresses.

**Fix.** If there is none, it asks the endpoints. Any node can read the record, and a node of another cluster refuses the ID.

**Test.** `TestInspectionThroughAnEndpointThatIsTheOnlyRoute` fails without the fix.

**Gap.** A model that attacked this fix failed 3 of 9 commands just after a partition of their backend. The command now asks one more backend.
`TestInspectionLeavesAnIsolatedBackend` fails without that.

**Cost.** If no node can read the record, the command fails later: by up to 3 s per endpoint, and 5 s more.

**Replaced.** This fix could list no locks, because a load balancer reaches no chosen node. [Relayed calls](status-fails-behind-a-load-balancer.md) replaced it and its first test.
They lost the second backend at first, together with its test. `InspectTransaction` now repeats once through another relay.
