# An outage of disk reads cost intact nodes their rows

Suspected by a model that read [the retry of unreadable tables](unreadable-table-ends-node-at-each-start.md), and reproduced by the model that fixed it.

**Symptom.** Three nodes ran on ext4 volumes whose devices failed every read for 20 s, but no write. In both runs, two nodes marked their intact rows as lost and then quarantined their data.
The rows survived on the third node, which no rule protected.

**Cause.** The node took a table for damaged if it could write and read another file. The page cache answered that read.

**Fix.** The node evicts the file before it reads it. A cache in the device could still answer, so most of the nine oldest other tables must be readable too, also after an eviction.
Otherwise the node exits with its rows. With the fix, the same script ended twice with all rows and no quarantine.

A table that became readable by itself also reopened the store without a limit. The second such failure within an hour now ends the process.

**Rejected.** The existing limit for transient corruption marks the rows as lost at the second failure. Two brief outages of shared storage would then have cost every node its rows.

**Tests.** `TestPageCacheDoesNotHideAReadOutage`, `TestWriteCacheOfTheDiskDoesNotHideAReadOutage` and `TestNodeExitsWithItsRowsAfterRepeatedBriefReadFailures` fail without the fix.
`TestOutageFromAnyReadIsNoCorruption` looked for the same mistake in an open and a scan, and found none.

**Cost.** A node with mostly unreadable tables exits instead of voting. Only Linux evicts the pages.
