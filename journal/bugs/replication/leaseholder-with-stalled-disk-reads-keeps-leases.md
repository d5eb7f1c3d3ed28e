# A leaseholder whose disk stalled on reads kept its leases

**Found by** a model that wrote none of the code, trying other systems' bug reports.

**How it showed.** With reads of 30 s on one node, about half of all transfers failed, and `status` said healthy.

**Cause.** Cold reads run off the loops, and the lag of a node covered only its loops, its log and its heartbeats.

**Fix.** The age of the oldest unfinished read of a table, less 100 ms, is part of the node's lag. The existing comparison with its peers then makes
it slow, which moves its leases and clients. `status` shows it as `stalled`, and names it as a problem.

**Test.** `TestNodeWithAStalledTableReadGivesUpItsLeasesAndIsReported` fails without the fix. In the finder's script no transfer failed, and the slowest after the fault took 493 ms.

**Rejected.** The age of the oldest preload also grows with a long scan or a queue. Followers have no preloads, so each busy leaseholder would be an outlier in turn.

**Not solved.** A node that reads nothing after its leases have left gets them back, and stalls again for a moment. That interval doubles from 5 to 160 s.

**Cost.** Two atomic additions per read of a block that is not in the block cache.
