# A leader that could not replicate kept its leases

**Found by** a model that wrote none of the code, testing replication.

**How it showed.** A path that dropped one node's full-size packets stopped the groups that it led, for as long as it lasted. `status` showed the node as up.

**Cause.** Promises rested on small heartbeats on their own connection. Nothing else could end a lease.

**Fix.** Three rules, of which only the second is specific to packet sizes:

1. A leader's wait for its majority is part of its node's lag, once it exceeds 1 s while all voters answer heartbeats. The wait is for
   the next commit or, since requests may not even arrive, for a lease query that each loop sends every 250 ms. Any progress resets it, and the lag is
   compared with the peers', so neither overload nor two stalled followers make a leader slow.
2. The heartbeat connection carries 9 KiB of padding at its start and once per second. A path that drops full-size packets is therefore a partition.
3. A node drops its heartbeats to a peer while another connection to it has kept failing for 2 s. That covers a fault between only two nodes, whose requests are then relayed.

`status` names a node that is `stalled` or `isolated`.

**Tests.** `TestLeaderThatCannotReplicateLosesItsLeaseDespiteItsHeartbeats`, `TestHeartbeatLaneFailsOnAPathThatDropsFullSizePackets` and
`TestHeartbeatsStopWhileAnotherLaneKeepsFailing` fail without the fix. `TestLeaderKeepsItsLeaseWhileBothFollowersStall` guards against a false alarm.
In the finder's script all 246 puts committed.

**Failed attempt.** At first the slow leader only tried to transfer its lease. If just its appends were lost, it abandoned the transfer and was
probably elected again for its longer log: the test failed for 8 of 12 further seeds. It therefore resigns, and waits 400 ms before it campaigns.

**Cost.** 9 KiB/s in each direction between two nodes that exchange heartbeats, and 16 small messages per second for each loop with a leader.
A node with a loop that is blocked for about 5 s counts as unreachable until that runs again.
