# A server error after a long upload was not repeated

**Found by** the CI on an overloaded machine, in `TestS3UploadFinishesAfterAProxyHasBufferedIt` against SeaweedFS.

**Symptom.** The server answered one upload with status 500, and the write failed at once with "the store was unreachable, overloaded or full".
The server's log was not kept, so the reason for that status is unknown.

**Cause.** The retry timeout counted from the start of the first attempt. An upload that took longer on a slow link had used it up before its first error.

**Fix.** If the first attempt gets an error status, the timeout counts from that response.

**Test.** `TestS3ServerErrorAfterALongUploadIsRepeated` fails without it.

**Cost.** A store that is slow and then fails for good is reported later, by the duration of one attempt.
