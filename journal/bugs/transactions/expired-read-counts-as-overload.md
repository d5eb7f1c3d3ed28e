# One expired read made a draining queue reject every commit

**Found by** a model that traced [the collapse after a stall](../../performance/shared-stalls.md#the-collapse).

## Symptom

Thirty nodes served 14,000 transfers/s, about 60% of their peak. A stall of all disks for 3.1 s failed 22,691 transfers, most of which arrived after its end.
A first-in, first-out queue would have served those within 2 s.

## Cause

A long queue with an expired request counted as lasting overload, whether it grew or shrank. The first attempt of the Go client's read has a timeout of 2 s, so reads expire
behind any backlog of 1.4 s. The loop then rejected all arrivals until its queue was empty.

## Fix

An expired request counts only after five intervals of 150 ms at whose rates the queue would last for over 12 s. The same run then failed 1,374 transfers, all from the stall's first second.

A backlog that drains in time now keeps the latency high for longer, up to about 12 s, instead of failing requests. A mild overload is detected up to 0.6 s later.

With one interval instead of five, the run failed 18,845 transfers: the first interval after a stall has few responses.

## Test

`TestExpiredReadsInADrainingQueueRejectNoCommit` rejected 20,627 to 27,571 commits without the fix. `TestBacklogThatDrainsTooSlowlyIsRejected` bounds the time of the backlog.
