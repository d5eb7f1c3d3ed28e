# SIGTERM transfers leases first

## Problem

SIGTERM answered the requests in progress and exited. The node's groups then waited 400 ms for a failover, its open transactions failed, and
the locks of its unresolved commits waited for a recovery. Only `parakv node drain` avoided that, which no supervisor runs.

## Options

| Option | Verdict |
|---|---|
| Drain through the directory | Needs the system group's majority, and refuses a node that a group needs. A signal cannot be refused |
| Rely on the [refused dial](refused-dial-ends-a-promise.md) | 50 ms in virtual time, a step of the clock, and open transactions still fail |
| **The highest slowness, announced to the peers** | The leases move by the rule for slow nodes, none returns, and no direct acknowledgement waits for the node |

Equal slowness moves nothing, so a cluster that stops as a whole waits for no successor.

For up to 1 s the node rejects nothing. Its frames say that it drains, which moves Go clients, and gRPC connections get `GOAWAY`. Rejecting at once, as a drain does,
would fail the calls of clients without retries. The node exits once no lease can move and every transaction is resolved, and after 3 s at most.

## Gain

The slowest transfer in virtual time is 12 ms, against 4 to 8 without a fault. On 9 nodes at 50,000/s, `Faults/leader-stopped` had 45 ms at the stop and 74 ms
at the restart, on a noisy host whose steady p99 was 36 ms. That is one run. Each stop takes at least 100 ms longer.
