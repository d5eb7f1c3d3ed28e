# A server error after a long upload was not repeated

**Found by** the CI on an overloaded machine, in `TestS3UploadFinishesAfterAProxyHasBufferedIt` against SeaweedFS.

**Symptom.** The server answered one upload with status 500, and the write failed at once with "the store was unreachable, overloaded or full".
The server's log was not kept, so the reason for that status is unknown.

**Cause.** The retry timeout counted from the start of the first attempt. An upload that took longer on a slow link had used it up before its first error.

**Fix.** After an attempt that has outlasted the timeout, it starts again, at most twice. The first fix did that only for an error status of the
first attempt. A model that wrote none of the code then ended a backup with one connection reset, and with a status of the second attempt.

**Test.** `TestS3ErrorAfterALongUploadIsRepeated` fails without it.

**Cost.** A store that is slow and then fails for good is reported later, by up to two attempts and timeouts.
