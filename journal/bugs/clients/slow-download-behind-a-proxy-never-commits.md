# A slow download behind a proxy never commits

**Found by** a model that wrote none of the code, attacking [the restored idle timeout](rollback-never-reaches-its-node-behind-a-balancer.md). [The limit on blocking](../../transactions/one-limit-on-blocking.md) later closed it.

**Symptom.** A transaction reads 4 MB in 18 s, and then writes. Every call fails with a definite error after 30 s. On 98315f1, the finder's script fails in the same way.
69727fa2 had fixed that, and abfce016 brought it back behind a proxy.

**Cause.** The node counts idle time from when it queues the response. The client learns of the abort after the download, so its retry has 12 s.

**Attempts.** Empty steps without a number, sent during the download, aborted the transaction as misplaced. With numbers, the script committed in one attempt on both kinds of stream.
That change came too late for an independent test, and is not included.

**Why abfce016 stays.** Its bug blocked other clients for 26 s. This one fails only its caller, and a longer `IdleTimeout` avoids it.

**Test.** `TestRetryBehindALoadBalancerOutlastsASlowStep` expects the abort.
