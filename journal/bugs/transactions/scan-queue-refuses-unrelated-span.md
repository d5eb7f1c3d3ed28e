# A queue of scans for update refused scans of a disjoint span

**Found by** a model that wrote none of the code, testing the fixes of lock queues.

**How it showed.** While 30 clients queued for one span, about 70% of the scans of another span in that group failed with `OVERLOADED`. They would have waited 50 ms of a 2 s timeout.

**Cause.** The estimate of the wait counted every waiting reservation of the group, at one pace for all spans.

**Fix.** It counts only the waiting reservations that overlap the requested spans. The pace belongs to the waiting requests, and a new one shares that of the last one that it overlaps.

**Test.** `TestQueueOfScansForUpdateRefusesNoScanOfADisjointSpan` fails without the fix. In the finder's script none of 247 scans was refused, against 492 of 710.

**Cost.** A queue that empties forgets its pace, so it refuses nothing until its next grant.
