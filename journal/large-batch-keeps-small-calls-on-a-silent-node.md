# A large batch kept small calls on a silent node

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A node paused with a batch of 5 MiB outstanding. All 20 small calls on that connection timed out after 3 s.

**Cause.** A ping waits behind an upload, so large requests extend the silence timeout of the whole connection.

**Fix.** If another node is usable, small reads and batches fail over after `SilenceTimeout`. The connection stays for the rest.

**Test.** `TestLargeRequestKeepsNoSmallCallOnASilentNode` failed before. The finder's script passes.

**Cost.** A small batch behind a slow upload to a healthy node is aborted and repeated.

**Limit.** Interactive transactions still wait. Failing their steps would abort each transaction whose own upload is slow.
