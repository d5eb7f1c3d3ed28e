# A scan with a limit took a page for each own deletion

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** A transaction that took and deleted the first row of a queue 200 times exceeded `max_read_key_count`.

**Cause.** Each page fetched only `limit` committed rows, and then removed the deleted ones. Scan n took n pages.

**Fix.** A page fetches extra rows for the deletions at the start of its span, and more with each page that they empty. The
transaction also remembers the scanned spans in which it has overwritten every row, and fetches none of those again
(`coordinator/own_writes.go`). Extra rows alone would have left the fetched bytes quadratic.

**Tests.** `TestQueueConsumerReadsEachRowABoundedNumberOfTimes` and `TestLimitedScanPassesManyOwnDeletionsInFewPages` failed before
the fix. `TestLimitedScansMatchAModelOfTheOwnWrites` found a mistake in the first version: a page that reached no own write kept
its extra rows. The finder's script exits 0.

**Cost.** A page may fetch rows that it does not return, usually at most 16, and wait for their locks.
