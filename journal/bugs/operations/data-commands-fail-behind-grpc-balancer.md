# Data commands never connected through a gRPC load balancer

**Found by** a model that wrote none of the code, testing the commands.

**Symptom.** Behind HAProxy in HTTP/2 mode, `get`, `put`, `scan` and `delete` failed with "no node responded".

**Cause.** They used the direct stream, which such a proxy cannot forward, and no flag set `DisableDirectStream`.

**Fix.** All data commands use gRPC, as the bulk commands do. A fallback in the Go client was rejected without a trial: one failed handshake could leave a service on the slower stream.

**Test.** `TestDataCommandsWorkThroughAGRPCLoadBalancer` fails without the fix. The finder's script exits 0.

**Cost.** gRPC takes more CPU per request, of which a command sends few. `bench` measures the direct stream, and still needs a TCP route.
