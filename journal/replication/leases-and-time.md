# Leases and time

## Problem

Failover, detection included, must fit in a second with recovery, at 20,000 groups, with no per-group heartbeat, and no
wall clock may affect safety or expire history.

## Decisions

**Epochs need no sync.** An epoch is the node's durable incarnation and an in-memory counter. Syncing a counter before each
vote would add a disk write to every failover.

**The ceiling travels as the clock.** The first idea put a ceiling in every vote. Instead a follower moves its clock past
the ceiling that it granted when the promise ends, and every frame carries the sender's clock. The lead of the ceiling
(450 ms) is just above the promise (400 ms), so a failover moves cluster time by 50 ms at most. A lead of one second
would have moved it by 600 ms each time and invalidated every other lease for a heartbeat.

**Wall clocks are advisory.** An ordinary hybrid logical clock takes the maximum of the wall clocks, so one clock a year
ahead expires everything. Here the clock runs on monotonic time and follows the *slowest* of the wall clocks in different
zones. A median was considered and dropped: with one zone down, the remaining other zone is the majority of the samples.

**Only replica peers heartbeat all the time.** All pairs of 60 nodes at 50 ms would be 141,000 messages a second. Other
nodes are watched on demand, once a call or a lock is 50 ms old. Placement keeps a node's replica peers at four.

**Followers track support apart from Raft's leader field.** A stray response with a higher term makes etcd raft forget its
leader, after which it would vote while the lease is still valid.

**Appends that carry only a commit index are dropped.** etcd raft sends one per commit, and the follower answers it, which
doubles the messages of a lightly loaded group. A probe after 100 ms without progress carries the index instead.
