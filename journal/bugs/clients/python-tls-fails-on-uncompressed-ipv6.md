# Python with TLS failed on an uncompressed IPv6 address

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** With the endpoint `[0:0:0:0:0:0:0:1]:PORT` every call failed, while `[::1]:PORT` worked. Go and TypeScript accepted both.

**Cause.** grpcio compares the address with those of the certificate as text.

**Fix.** The server name and the authority have the canonical form. With only the first, grpcio refused each call for their mismatch.

**Test.** `TestClientsAcceptOnlyUnrevokedNodes/*/accepts/uncompressedIPv6` failed in Python without the fix. The finder's script passes.
