# The progress of a copy's comparison survived a rollback

**Found by** a model that wrote none of the code, reading what v0.1.1 leaves in the store's metadata.

**Symptom.** A replica has compared some keys of its copy, and returns to v0.1.1. That release copies the rows again, and a key list from an incomplete source deletes one of them.
After the next upgrade within the same copy, the replica skips those keys and serves without the row. A script that edits the store to that state read 19 of 20 rows. It was not run with the real v0.1.1.

**Cause.** v0.1.1 neither reads nor deletes the comparison's progress.

**Fix.** v0.1.1 records its own streams under another key. A start that finds that row deletes it, and compares all keys again.

**Test.** `TestCopyComparesAgainWhatV011HasImportedAfterARollback` failed before.

These related leads were ruled out by reading the code:

| Lead | Why it is harmless |
|---|---|
| Progress that outlives its copy | Each part names the last gap that it covers. A later gap has a higher index, so the part is copied and compared again, from an older timestamp than needed |
| A verdict that v0.1.1 has outdated | Only one with a difference is stored. It delays handovers and lease returns until the next pass, and permits nothing |
| Disputes | They need cluster version 2, which has no rollback |
| `deletingCallers` lacks the caller's incarnation | A call ID has a serial of 30 bits that starts at a random value in each run. A restarted caller matches a running deletion with a chance of 2^-30, as it matches any late response |
