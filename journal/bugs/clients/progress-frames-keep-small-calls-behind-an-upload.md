# Progress frames kept small calls behind a slow upload

**Found by** a model that wrote none of the code, testing the clients. It was a regression of [progress frames](slow-uplink-counts-as-a-silent-node.md).

**Symptom.** A client committed 12 MiB at 2 MB/s. 36 of its small calls timed out after 2 s, although two other connections were idle.

**Cause.** Small calls left a connection only when its node seemed silent, and progress frames ended that silence.

**Fix.** The client also counts the time in which it gets progress frames and no response. New calls avoid the connection after 150 ms, and small reads and batches
fail over after 400 ms. The connection and the upload continue.

**Mistake.** The first version also counted such a connection as lost contact. Another model found that small commits then became ambiguous if each connection had an upload.
`TestUploadWithProgressFramesCountsAsContact` fails with that version.

**Tests.** `TestReadFailsOverBehindAnUploadWithProgressFrames` failed before the fix, and `TestUploadDetector` covers the count. The finder's script has no failed call, and the slowest takes 0.47 s.

**Cost.** A small batch behind a slow upload is aborted and repeated, as it was before progress frames.

**Not covered.** An interactive transaction that is already open on that connection waits for the upload.
