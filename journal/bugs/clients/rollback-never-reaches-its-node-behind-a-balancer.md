# A rollback never reached its node behind a load balancer

**Found by** a model that wrote none of the code, attacking [the repetition of rollbacks](rollback-behind-a-download-keeps-locks.md).

**Symptom.** Behind a least-connections balancer, a rollback behind a download kept its lock for 26 s, against 3 s on 98315f1. The client opened up to 850 connections.

**Cause.** Such a balancer avoids the node that has the blocked connection. Since [69727fa2](slow-upload-never-commits.md), that node had no idle timeout, and the dials had no backoff.

**Fix.** That part of 69727fa2 is undone for every address but a node's registered one. A large first step, and a retry after `IdleTimeout`, stay exempt, so slow
transactions still commit. Each series of dials that misses the node is followed by a backoff of up to 5 s.

**Rejected without a trial.** Closing the connection would restart its transfers at each rollback. An exemption on the node while bytes arrive would not bound a rollback behind an upload.

**Tests.** `TestNodeBehindALoadBalancerKeepsTheIdleTimeout` and `TestRollbackThatReachesOnlyOtherNodesBacksOff` fail without the fix. In the finder's script, the lock lasts 3.0 s, with 25 to 50 connections.

**Cost.** Through a proxy or another name of a node, a slow step after a small first one aborts the first attempt, as it aborted every attempt on 98315f1. `TestRetryBehindALoadBalancerOutlastsASlowStep` expects that for a response.
For uploads, the cost was [too high](slow-upload-behind-a-proxy-never-commits.md).

**Still open.** The rollback of an exempt attempt can still miss its node. `TestRollbackThatReachesOnlyOtherNodesBacksOff` expects that.
