# Python with TLS stayed slow behind a name with silent addresses

**Found by** a model that wrote none of the code, testing the client's check of revoked servers.

**Symptom.** With a host name whose first two addresses were silent, each call took 6 s.

**Cause.** The verification of the server and grpcio each tried the addresses in turn, for 2.5 s each. The pool replaced the connection before both had finished, and the next began at the first address again.

**Fix.** The verification prefers an address that has responded, and tries those with a failed or unfinished handshake last. grpcio connects to the verified address, and still checks the host name.

**Test.** `silentAddressesOfAHostName` of `TestClientsAcceptOnlyUnrevokedNodes` failed without it.

**Cost.** A client stays on one address of a name until that fails, as it stayed on the first before.
