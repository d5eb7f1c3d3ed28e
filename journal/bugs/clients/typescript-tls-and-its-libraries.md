# TypeScript with TLS failed on Node.js 26, and leaked sockets

**Found by** a model that wrote none of the code, testing the clients. v0.2.0 and v0.2.1 have both bugs.

| | IP endpoints | A hung endpoint |
|---|---|---|
| Symptom | On Node.js 26, every call failed at its timeout | Each replaced connection left a socket, 13 after 60 s, and the process outlived `close()` |
| Cause | @grpc/grpc-js 1.14.7 sends the IP address as the TLS server name. Node.js 24 warns, and 26 throws | That library closes only sessions, and none exists during a handshake, which has no timeout |
| Fix | For an IP endpoint, the client sends the name `parakv.invalid`, and checks the certificate against the address | The client wraps the credentials' connector, and destroys pending sockets with their channel |
| Test that failed without it | `TestClientsAcceptOnlyUnrevokedNodes`, whose server refuses such a name. Its case `anotherHost` covers the address | `tls.test.ts` |

Both of the finder's scripts pass. The second fix uses `_createSecureConnector`, which the library declares but does not document. It has no other access to the socket.
Python's library also sends the address as the name, which its OpenSSL permits.
