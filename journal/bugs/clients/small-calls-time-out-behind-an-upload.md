# Small calls timed out behind an upload if no connection was free

**Found by** a model that wrote none of the code, attacking [the failover behind uploads](progress-frames-keep-small-calls-behind-an-upload.md).

**Symptom.** A Go client with one endpoint committed 2 MiB at 250 kB/s. Meanwhile, 40 small calls with a timeout of 2 s failed, and the slowest returned after 8.5 s.

**Cause.** Small calls failed over only to another node. A second connection to the same node was dialed, and then refused as already connected.

**Fix.** A connection that is blocked by an upload may be replaced by one to the same node, also at a discovered address. The old one finishes its calls and transactions.
Further large batches still queue on it (`client/upload_routing.go`). Each would otherwise get a connection of its own, and take bandwidth from those with earlier deadlines.

**Tests.** `TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint` fails without the fix. `TestOnlyLargeBatchesQueueBehindTheUploadToADiscoveredNode` covers the routing.
The finder's script has no failed call on either kind of stream, and the slowest takes 1.0 s.

**Cost.** One more connection during such an upload. The connections to discovered nodes are also checked for a replacement every 25 to 50 ms.

**Still open.** An interactive transaction cannot leave its stream, so one that was open before the replacement waits for the upload: 8 of the script's 336 timed out.
Failing such transactions early was rejected without a trial. It would abort those with enough time, and their rollbacks would wait behind the upload too.
The first test ends with that case, as an expected failure.
