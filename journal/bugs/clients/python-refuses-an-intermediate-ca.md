# The Python client refused an intermediate CA

**Found by** a model that wrote none of the code, testing the clients' fixes. No release has the bug.

**Symptom.** With an intermediate CA as the only entry of `ca.crt`, every call was unavailable, although nodes and v0.1.1 accept
that file.

**Cause.** grpcio lets a chain end at any trusted certificate. The module `ssl`, which now verifies servers, requires a self-signed
one by default.

**Fix.** `VERIFY_X509_PARTIAL_CHAIN`. TypeScript had the same default, and sets `allowPartialTrustChain`, which Node.js has from
20.18.

**Test.** `TestClientsAcceptOnlyUnrevokedNodes/*/accepts/intermediateCA`.
