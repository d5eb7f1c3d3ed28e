# A busy client never committed a transaction

**Found by** a model that wrote none of the code, testing the clients. It is a regression of [the fix for silent clients](vanished-client-holds-locks-for-5-seconds.md).

**Symptom.** A Go program had one core and 80 CPU-bound goroutines. Every attempt of a get and a put failed with `has no open transaction`, while its batches committed.

**Cause.** Its heartbeats waited in the scheduler's queue for over 800 ms. The node then rolled back every open transaction, with or without locks, and forgot the reason.

**Fix.** Silence aborts only a transaction that has or is taking locks, and has sent no commit. For 5 s after each silence, the client's steps take no lock before the commit.
So a retry survives further silences, and locks still go within a second. The next step of an aborted transaction gets the cause.

**Rejected without a trial.** Aborting only when another request waits would keep the locks without a reader, against the promise.

**Tests.** `TestClientThatRepeatedlyMissesHeartbeatsCommitsItsRetry` and `TestGRPCClientThatIsRepeatedlySilentCommitsItsRetry` failed before the fix. The finder's script exits 0, with 24 of 24 commits.
Through gRPC, whose goroutines each wait for the core, 6 of 9 transactions committed and the others reached their deadlines, as did 12 of 30 batches.

Against nodes of dec039d, which ignore silence, 3 of 10 reach their deadlines too, so that remainder is the client's lack of CPU time.

**Cost.** For those 5 s, writes are not pipelined. The fix also ignored `for_update`, [which starved transactions](paused-client-starves-on-hot-key.md).
