# Python reported an uncommitted transaction as committed

**Found by** a model that wrote none of the code, testing the clients behind nginx while nodes were killed. It ran on v0.2.0.

**Symptom.** `run_transaction` returned success with `commit_timestamp=0` and wrote nothing, or `get_rows` returned no row. Each of eight runs of 60 s on busy cores lost 1 to 9 transfers, and three shorter runs lost none.

**Cause.** grpcio delivered an empty message as the first response of a `Transact` stream. The client took the missing ID for a transaction without work, and sent no commit.
A relay that parsed the HTTP/2 frames on both sides of nginx saw no empty message in six of those runs, so neither nginx nor a node sent one.
gRPC's C core creates an empty message for each read, and `grpc_chttp2_maybe_complete_recv_message` leaves it in place if a body is not gRPC, such as nginx's page for status 502.
In the other two runs, each of the 4 empty messages followed such pages within 30 ms. It is a race: 4,200 streams against an nginx without a backend did not show it, so that last step is read from the source and not observed.

**Fix.** In all three clients, a response that lacks what its request must yield is a transport failure: the ID of a first step, the kind of result, one row per key, or the timestamp of a commit,
an outcome, a snapshot, a scan or a feed. A read is then retried, a commit is resolved with `GetOutcome`, and a feed resumes. Python treats an undecodable response in the same way.

**Elsewhere.** No such response was seen in TypeScript or Go, but both accepted a commit without a timestamp, a scan without a result, and an empty response of a feed. Go did not retry the reads that it refused.

**Test.** `TestIncompleteResponseIsNeverAResult` erases one response in each of 12 cases per client. Without the fix, all failed in Python and TypeScript, and 8 in Go.

**The original script** then lost no transfer in four runs of 60 s, in which grpcio delivered 12 empty messages.
