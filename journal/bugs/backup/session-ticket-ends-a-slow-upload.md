# A TLS session ticket ended a slow upload

**Found by** a model that wrote none of the code, testing [the fix for interim responses](interim-response-ends-a-slow-upload.md), which had removed only one source of such input.

**Symptom.** Over HTTPS, behind a relay with a slow uplink, every upload on a new connection failed after a third of `--timeout`, and so did the backup.

**Cause.** The connection allows time for the bytes that it has written since its last response. It lies below TLS, and took any input for that response, such as the tickets that OpenSSL sends after a handshake.

**Fix.** Only the first byte of an HTTP response ends that allowance.

**Test.** `TestUploadFinishesAfterALateSessionTicket` failed without it. The finder's script passes.

**Cost.** The handshake's bytes count too, so the first request of a connection notices a silent server about half a second later.
