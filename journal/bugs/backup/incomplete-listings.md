# S3 listings could be silently empty or partial

**Found by** a model that wrote none of the code, testing backups on real processes at 17f167f2. Another model found the malformed pages with a mock.

**Symptom.** On SeaweedFS, a backup to a prefix with a backslash uploaded everything, and then reported a deleted file. An empty or HTML body with status 200 was an empty listing, and a repeated token looped for ever.

**Cause.** The library's paginator trusts each page.

**Fix.** A page must state its end or a new token, or it is requested again, and each key must have the prefix. A writer checks that the listing has its new lease, so a location that cannot be listed is refused before any row is sent.

**Rejected.** Refusing backslashes in a location. Other servers list them, and their backups must still open.

**Tests.** `TestS3ListingIsCompleteOrFails`, `TestS3LocationThatCannotBeListedIsRefusedAtOnce`.
