# An interim response ended a slow upload

**Found by** a model that wrote none of the code, testing the retries of S3 requests.

**Symptom.** Without any fault, a backup of 20 files at 33 KB/s each failed after 60 s. Nearly every first attempt was ended after 20 s, while the server was still reading it.

**Cause.** From 2 MiB on, the SDK sends `Expect: 100-continue`. Its requests name no protocol version, so `net/http` does not wait for that response, contrary to
our comment. The response then arrived after the body had entered the socket's buffers. The connection took it for the answer to those bytes, and dropped the time that it allows for them.

**Fix.** The client sends no `Expect`. It had never held back a body.

**Test.** `TestS3UploadFinishesAfterALateInterimResponse` fails without it.
