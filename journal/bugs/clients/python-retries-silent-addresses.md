# Python with TLS stayed slow behind a name with silent addresses

**Found by** a model that wrote none of the code, testing the client's check of revoked servers.

**Symptom.** With a host name whose first two addresses were silent, each call took 6 s.

**Cause.** The verification of the server and grpcio each tried the addresses in turn, for 2.5 s each. The pool replaced the connection before both had finished, and the next began at the first address again.

**Fix.** The verification prefers an address that has responded, and tries those with a failed or unfinished handshake last. grpcio connects to the verified address, and still checks the host name.

**Test.** `silentAddressesOfAHostName` of `TestClientsAcceptOnlyUnrevokedNodes` failed without it.

**Cost.** A client stays on one address of a name until that fails.

## Two regressions of that fix

A model that wrote none of the code found both, testing the fix. No release has them.

| Symptom | Cause | Fix | Case that failed without it |
|---|---|---|---|
| No call passed a load balancer that routes by server name | grpcio sends its name override as the server name, and that had the port | The override is the host | `accepts/hostName`, whose server refuses another name |
| A client never left an isolated node behind a name with several addresses | Only a failed handshake lowered an address's rank | An address ranks first only after the check of its role, and last once a probe fails there | `failedAddressOfAHostName` |

The first version of the second fix blamed the address for every failed probe, and failed `silentAddressesOfAHostName`. A probe also fails when its connection closes, and after it has waited for the
handshakes of other addresses. Only an open connection that has had its address for 750 ms now lowers the rank.

**Cost.** After a silence of 750 ms, a client tries the name's silent addresses again before it returns to that one.
