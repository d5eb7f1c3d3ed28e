# Python and TypeScript accepted a revoked server, and any role

**Found by** a model that wrote none of the code, testing access control.

**Symptom.** The Python client committed to a node that its own `ca.crl` listed. TypeScript had no option for a list. Neither
checked that the server has the role `node`, or ended a connection at its expiry. Go did not check the role with `Config.TLS`.

**Cause.** Both passed three PEM files to their gRPC library, which checks only the chain and the host name.

**Fix.** TypeScript checks the host name, the role and `tls.revocationList` in `checkServerIdentity`. Go adds the role to a copy
of `Config.TLS`. grpcio 1.51.1 has no hook and no parameter for either check. So the Python client verifies an endpoint's
certificates in handshakes of the module `ssl`, and gives grpcio only those as its trust anchors (`_tls.py`). Behind a balancer,
it repeats the handshake until a certificate repeats, and again if grpcio reaches a node that it has not seen. It reads `ca.crl`
every second. Both clients parse the lists themselves, because OpenSSL would check dates and signatures, and would need a list for
every CA. Refusing a directory with `ca.crl` was rejected: that would stop every Python client after the first revocation, and
cannot check the role. The first fix, [a tunnel](python-tls-tunnel-starves-beside-busy-threads.md), was too slow.

**Test.** `TestClientsAcceptOnlyUnrevokedNodes` and `TestConnectThroughTLSRefusesAServerThatIsNoNode`. The first version passed
for the old clients on a loaded machine, because it accepted any error, and their commits timed out. It now requires that the
server receives no byte.

**Cost and limits.** Each Python connection needs at least one more handshake. A TypeScript program must pass the list.
