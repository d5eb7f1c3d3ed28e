# `status` failed where a load balancer was the only route

**Found by** a model that wrote none of the code, testing the commands.

**Symptom.** It exited with code 1 and no report, although its endpoint had answered.

**Cause.** It lists the groups through a node that answered at its registered address, and there was none.

**First fix.** It printed the nodes as unreachable, and said that the state of the ranges is unknown, because a load balancer reaches no chosen node.
That remains for an endpoint that cannot relay. `inspect` was [fixed in part](inspect-fails-behind-a-load-balancer.md) later.

**Second fix.** If no member answers at its registered address, the command names that address in gRPC metadata, and the endpoint's node repeats the call there.
One interceptor on each side serves `status`, `inspect` and `transaction`, and the special case of `inspect` is gone. `node abandon` needs each node's own answer, and keeps its error.

| Option, none of them built | Why not |
|---|---|
| A node builds the whole report, as for its status page | Each command needs an RPC of its own, and the JSON becomes an API |
| Always relay | One node's partition would make healthy nodes look down |
| Relay for each node that fails | A paused node would cost two timeouts |

**Test.** `TestReportsReachEveryNodeThroughALoadBalancerAlone`.

**Cost.** One more round trip if the endpoint is not a registered address, or 2 s once if packets to the members are dropped.
