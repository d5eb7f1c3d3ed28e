# Brief jitter of a peer hid any later jitter or packet loss

**Found by** a model that wrote none of the code, testing the [detection of jitter](../../replication/jitter.md).

## Symptom

A node had jitter for 3.5 s, and a peer paused for 1.5 s as that ended. When the node later lost 10% of its packets, it kept its leases,
and the p99 stayed at 0.6 to 2 s.

## Cause

`measureLoadJitter` took any rise of a replica's report for jitter that the move had carried there, and tolerated twice as much for ten minutes.

## Fix

A move carries at most the jitter that the node had, so the tolerance is capped there. That alone passed the simulation, and the original script still failed.
On the links, the tolerance is therefore capped at the jitter that they had. The script then saw the loss detected after about 5 s, and a p99 of 9 ms.

Later pauses of up to about twice the earlier ones were still tolerated. Jitter that came with the leases lasts for as long as a replica holds them, so
the tolerance is now the least rise from 1.8 s after the move until the recovery, or for 11 s. It was the greatest rise of the first 5 s.
Only unrelated jitter that covers that whole time still counts, and no report tells it apart. This second fix was tested only in the simulation.

## Test

`TestJitterOfAPeerDoesNotHideLaterPacketLoss` failed without the fix. `TestBriefJitterOfAPeerDoesNotHideALaterFault` failed without the second one.
