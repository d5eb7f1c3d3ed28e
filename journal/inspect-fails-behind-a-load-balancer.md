# `inspect` failed where a load balancer was the only route

**Found by** a model that wrote none of the code, testing the commands, together with [the failure of `status`](status-fails-behind-a-load-balancer.md).

**Symptom.** It reported the state `unavailable` and exited with 1 on a healthy cluster.

**Cause.** It read the record only through nodes that had listed their locks at their registered addresses.

**Fix.** If there is none, it asks the endpoints. Any node can read the record, and a node of another cluster refuses the ID.

**Test.** `TestInspectionThroughAnEndpointThatIsTheOnlyRoute` fails without the fix.

**Cost.** If the endpoints fall silent too, the command fails up to 3 s per endpoint later.

**Still open.** Only their node knows locks and waits, and a load balancer reaches no chosen node. The output names all nodes as unreachable. The same test expects that failure.
