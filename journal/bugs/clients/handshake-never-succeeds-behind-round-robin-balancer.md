# No handshake succeeded behind a round-robin load balancer

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** With one of three backends cut off, paused or dead, a client had no service.

**Causes.** A handshake was three calls that all had to succeed, so each attempt met the failed backend. An isolated node also reported `SERVING`.

**Fix.** A handshake is one `GetCluster` and a stream, which is tried twice. An isolated node reports `NOT_SERVING` for `parakv.v1.KeyValue`.

**Failed attempt.** At first only an error caused the second try. With two backends, the dial for a [replacement](client-behind-load-balancer-stays-on-slow-node.md) then always reached the draining one.

**Tests.** `TestHandshakePassesOverOneBackendOfARoundRobinLoadBalancer` and `TestIsolatedNodeIsUnhealthyForALoadBalancer` failed before. The finder's script passes, with its failing variants.

**Cost.** A node that refuses streams gets two per dial. Each step has the timeout that the whole handshake had.
