# The attempt of a batch was still too short for its upload

**Found by** a model that wrote none of the code, attacking [the fix for slow uploads](slow-upload-never-commits.md).

**Symptom.** 10,000 adds with short keys never committed at 15 kB/s. Of 20 overlapping batches of 1 MiB at 500 kB/s, 3 failed.

**Cause.** The estimate counted only the batch's own keys and values.

**Fix.** It also counts 50 bytes per operation, and the requests that are outstanding on the connection.

**Test.** `TestAttemptTimeoutCoversEncodingOverheadAndEarlierRequests` fails without the fix. Both of the finder's loads commit.

**Cost.** Such a batch that is cancelled without contact is ambiguous later.
