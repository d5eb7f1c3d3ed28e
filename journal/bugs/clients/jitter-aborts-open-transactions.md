# Jitter aborted the open transactions of a Go client

**Found by** a model that wrote none of the code, testing the [detection of jitter](../../replication/jitter.md).

## Symptom

A node ran 15 ms of every 30, and answered every step within about 20 ms. Nearly all open transactions of its client failed at once,
behind a TCP load balancer or while one of them waited for a lock. With nodes of v0.1.2, none failed.

## Cause

Such a node now tells its clients that it is slow. The client closed a replaced connection to a slow node if any call was in
progress, and a current one if any call was 400 ms old, which a lock wait may be.

## Fix

Both places use `releaseOverdueCalls`. It closes the connection only if a call is overdue and the node has answered no other for as long.
Otherwise only the overdue reads and batches fail over.

A lock wait of 400 ms without any other response still closes the connection to a slow node. A step that such a node never answers waits
until the responses to the other transactions pause.

## Test

`TestLockWaitOnASlowNodeThatRespondsEndsNoTransaction` and `TestClientBehindALoadBalancerKeepsItsTransactionOnASlowNodeThatResponds`.
Both failed without the fix.
