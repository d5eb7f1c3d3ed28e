# Python and TypeScript accepted a revoked server, and any role

**Found by** a model that wrote none of the code, testing access control.

**Symptom.** The Python client committed to a node that its own `ca.crl` listed. TypeScript had no option for a list. Neither
checked that the server has the role `node`, nor did Go with `Config.TLS`.

**Cause.** Both passed three PEM files to their gRPC library, which checks only the chain and the host name.

**Fix.** TypeScript checks the host name, the role and `tls.revocationList` in `checkServerIdentity`. Go adds the role to a copy
of `Config.TLS`. grpcio 1.51.1 has no hook and no parameter for either check, so the Python client now runs TLS in the module
`ssl`, and grpcio reaches it through a Unix socket (`_tls.py`). It reads `ca.crl` every second, and ends open connections. Both
parse the lists themselves, because OpenSSL would check dates and signatures, and would need a list for every CA. Three other
designs were rejected on paper. Refusing a directory with `ca.crl` would stop every Python client after the first revocation, and
cannot check the role. A separate handshake for the check can reach another node behind a balancer. A local HTTP proxy is skipped
if `no_proxy` matches, which would send plaintext.

**Test.** `TestClientsAcceptOnlyUnrevokedNodes` and `TestConnectThroughTLSRefusesAServerThatIsNoNode`.

Its first version passed for the old clients on a loaded machine, because it accepted any error, and their commits timed out.
It now requires that the server receives no byte. Both clients also end a connection whose server's certificate expires.

**Cost and limits.** On 3 busy cores, in three alternating runs with 16 threads and TLS, a Python batch took 1,350 to 1,401 µs of CPU
time instead of 923 to 996, and a transaction 5,791 to 6,280 instead of 3,372 to 3,488. That includes the worker thread.
Python with TLS needs Unix sockets, and copies each byte once more. Its branch for macOS has not run. A
TypeScript program must pass the list.
