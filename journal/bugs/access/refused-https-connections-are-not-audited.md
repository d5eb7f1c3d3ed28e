# Connections that `--http-tls` refused left no audit line

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom and cause.** A revoked certificate on the status page changed neither the audit log nor `parakv_denials_total`. `http.Server` passes a failed handshake only to its error log.

**Fix.** Its `ConnState` hook reads the handshake's stored error when the connection closes. A foreign `Host` on plain HTTP is recorded too.

**Test.** `TestRefusedHTTPSConnectionIsAudited`.
