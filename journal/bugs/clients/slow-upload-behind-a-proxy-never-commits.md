# A slow upload behind a proxy never committed

**Found by** a model that wrote none of the code, attacking [the restored idle timeout](rollback-never-reaches-its-node-behind-a-balancer.md), which caused it.

**Symptom.** A transaction read a key, and then sent 4 MB in 18 s. It failed in every call.

**Cause.** The node aborted it after 5 s, which the client learned only after the upload. The retry had 12 s left. The author had wrongly assumed that a retry suffices.

**Fix.** Each 500 ms of one incomplete frame restart the idle timeouts of the stream's transactions with heartbeats. Faster frames restart none.

**Test.** `TestOnlyASlowFramePostponesTheIdleTimeout` fails without the fix. The finder's script commits in one attempt on both kinds of stream. Behind a download and a least-connections balancer, the lock still lasts 3.0 s.

**Cost.** Behind such a balancer and a slow upload, a rollback again keeps its locks until that upload ends or its deadline passes. That needs a rarer set-up than any proxy or host name.
A Go client of 98315f1, which has no timer of its own, keeps a forgotten transaction open during a slow upload.
