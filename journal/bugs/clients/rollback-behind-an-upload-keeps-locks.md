# A rollback behind an upload kept its locks

**Found by** a model that wrote none of the code, attacking [the fix for slow uploads](slow-upload-never-commits.md), which caused it.

**Symptom.** A transaction was rolled back, or left idle, while its `DB` sent 14 MiB at 500 kB/s. Its key stayed locked for 28.6 s instead of 5 s.

**Cause.** The node leaves the idle timeout to the Go client, whose rollback queued behind the upload. The upload's bytes count as heartbeats.

**Fix.** The client repeats a blocked rollback on a temporary connection to the same node (`client/late_rollback.go`). Behind a load balancer, it dials until it reaches that node.

**Failed attempt.** `GetOutcome` on that connection changed nothing: the lock stayed for 28.6 s.

**Test.** `TestRollbackOvertakesAnUpload`. In the finder's script, the lock lasts 0.6 s after a rollback and 5.4 s when idle.

**Cost.** A goroutine per connection, which scans the outstanding calls every 400 ms while a transaction may be open.

**Still open.** A transaction whose own write waits behind an upload is not idle, and keeps its locks until that write is answered, a rollback or its deadline.
`TestTransactionWhoseWriteWaitsBehindAnUploadEndsAtItsIdleTimeout` is expected to fail.
