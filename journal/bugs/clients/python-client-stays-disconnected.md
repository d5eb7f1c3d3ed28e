# The Python client stayed disconnected after all its endpoints were down

**Found by** a model that wrote none of the code, restarting a whole cluster beside each client. v0.1.0 has the bug too.

**Symptom.** With grpcio 1.51.1, every call raised `UnavailableError` and the feed hung, still 90 s after the cluster was healthy.
A client with one load balancer meets that state at each restart of the balancer.

**Cause.** Every call on a failed channel, the health probe included, failed at once. The channel then rarely completed a new
connection, probably because grpcio polls its sockets during calls. That was not confirmed in its source. While one endpoint
still responded, the others reconnected, so no test with a single failed node showed it.

**Fix.** The probe of an endpoint that is not serving sets `wait_for_ready`. Setting it on every probe also works, but a killed
node would then stay in the rotation until its probe timed out.

**Test.** `TestClientsReconnectAfterAllEndpointsWereDown` runs against all three clients. Its first version allowed 60 s and passed
without the fix, because that client reconnected after about 48 s. With 20 s it failed in 4 of 4 runs without the fix. With the
fix, the whole case takes about 3 s.
