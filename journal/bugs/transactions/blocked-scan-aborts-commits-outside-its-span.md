# A blocked scan aborted commits outside its span

**Found by** a model that checked the recorded cost of [an earlier fix](read-aborts-stalled-transfers-one-at-a-time.md) in the simulation.

**Symptom.** A commit that had waited 500 ms for a lock got a retryable conflict for blocking a read, although no read covered any of its keys.

**Cause.** A scan's request named only one range. To spare its later ranges another wait, the leaseholder reported the old locks of the whole group.

**Fix.** Each request also has the scan's remaining span. Every 100 ms, a leaseholder reports the old locks in the union of those of its blocked scans.

**Test.** `TestBlockedScansAbortOnlyTheStalledCommitsInTheirSpans` failed before the fix.

**Cost.** Two more keys in each `Scan` message, within peer protocol 6. A scan with [long bounds](scan-with-long-bounds-aborts-commits-outside-its-span.md) still reached further.
A scan whose row limit would end it early reports its whole span.
