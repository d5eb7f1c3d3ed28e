# One expired node behind a load balancer denied clients

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Half of the commands failed at once with `permission denied`.

**Cause.** One rejected connection to the only address counted as a majority of the nodes.

**Fix.** An endpoint counts after 10 rejections in a row, which are dialed without backoff.

**Test.** `TestTLSRejectionsOfOneBackendDoNotDenyTheClient` failed before. The finder's script passes.

**Cost.** A client with a wrong certificate makes 10 handshakes with each endpoint before its error.
