# Permanent bad sectors were taken for intermittent errors

Found by a model that wrote none of the code, testing [the fix for intermittent read errors](intermittent-read-errors-quarantine-all-nodes.md), which caused it. It also suggested the fix.

**Symptom.** With 32 unreadable blocks in a table on ext4, the node exited instead of becoming log-only, and with a cold page cache at each start.

**Cause.** The retry watched the first page at which a sequential read had failed. That page was intact, and had probably failed with its readahead.

**Fix.** The search skips a page that is readable by itself.

**Test.** `TestReadaheadDoesNotHidePermanentBadSectors` fails without the fix.
