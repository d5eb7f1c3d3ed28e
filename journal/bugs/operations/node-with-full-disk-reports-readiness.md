# A node with a full disk reported readiness

**Found by** a model that wrote none of the code, testing full disks on real processes.

**Symptom.** A node with an exhausted disk got no entries, yet exported `parakv_ready 1`. A tool that follows readiness would stop a peer, after which puts get `DISK_FULL`.

**Cause.** Readiness counted only the lag that a replica can see. A suspended follower gets heartbeats and never learns that it lacks entries.

**Fix.** A node is not ready while its disk is full, exhausted or not: in both states it counts toward no majority for a put.

**Test.** `TestNodeIsNotReadyWhileItsDiskIsFull` fails without the fix. The finder's script prints `parakv_ready` 1 before it and 0 after it.

**Cost.** A node that starts on a full disk logs `not ready` instead of `serving`, although it accepts requests. It also raises `ParakvNodeDown`.

**The same for a flush backlog.** A follower that was suspended for one, or was catching up after a suspension, still reported readiness. Its leader sends it the commit index in a separate field, with up to
one more heartbeat per second and group. `TestFollowerThatIsSuspendedForABacklogIsNotReady` fails without that. The backlog itself does not count: during a bulk load all nodes have one, and a load balancer would drop them all.
A leader that is elected after the suspension has ended does not know of it.
