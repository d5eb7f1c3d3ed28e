# Large transactions spread over ever more connections

**Found by** a model that wrote none of the code, attacking [the second connection](small-calls-time-out-behind-an-upload.md), which caused it.

**Symptom.** Of 20 transactions of 1 MiB at 500 kB/s, 2 timed out. Sent in order, all commit.

**Cause.** Only large batches queued behind an upload. A large step blocked the second connection, which was replaced again, and all shared the uplink.

**Fix.** A large first step is routed like a large batch. A later step cannot move, so a second connection that gets an overlapping upload is not replaced until it has none.

**Tests.** `TestOnlyLargeBatchesQueueBehindTheUploadToADiscoveredNode` fails without the routing. `TestConnectionWithAnOverlappingUploadIsNotReplacedUntilThatEnds` fails without the limit, and `TestOverlappingUploadsGetNoThirdConnection` without its update.
The finder's script has no failure. Its variant that overloads the link through three nodes fails 3 or 4 of 28, and 3 to 5 with the client of 98315f1.

**Cost.** Small calls wait behind such an overlapping upload, as they did behind every upload in 98315f1.
