# The decommission of a slow node never finished

Found by a model that wrote none of the code, testing replication.

**Symptom.** Placement requested the same two handovers every 5 s, and no replica left a node whose link had a delay of 70 ms.

**Cause.** The surplus groups were to merge into groups on the same nodes. Leaders refuse a handover beside a slow follower, and a pending handover blocks the moves of both groups.
A node that stayed behind blocked its own moves too, because a move needed three healthy voters.

**Fix.** A group merges only once it has no replica on a leaving node. A move may start if the only unhealthy voter is the one that leaves the cluster.

**Tests.** `TestDecommissionFinishesBesideANodeThatRefusesHandovers` and `TestDecommissionOfANodeThatStaysBehindFinishes` failed before. The finder's script finishes in 10 s.

**Cost.** A surplus group moves as a copy of its own, with the same rows in total.
