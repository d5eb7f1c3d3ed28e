# Behind nginx, a backup took its own write for that of another process

**Found by** a model that wrote none of the code, testing backups on real processes at 17f167f2.

**Symptom and cause.** nginx repeated a PUT that the store had applied, and got 412. The backup compared the stored object with its content only after its own retries, so it exited with "another process has taken over".

**Fix.** It compares after every 412, and after a success without an ETag, which had made the next write conflict.

**Elsewhere.** Status 524, other server errors of proxies, and 409 `OperationAborted` ended a backup, and are now repeated. `ExpiredToken` rereads the credentials file.

**Tests.** `TestS3WriteSucceedsBehindAProxy`, `TestS3RereadsTheCredentialsOfAnExpiredToken`.
