# A stream of short reading transactions starved expiry and `delete-span`

**Found by** a model that wrote none of the code, testing the limits of the system.

**Symptom.** Beside 2,000 transactions per second that scanned a prefix, its expired rows remained after 15 s, and `delete-span` hung.

**Cause.** A row was deleted only at an instant without any lock, and the shared locks of overlapping commits left none.

**Fix.** If no row of a page is free, its Prepare waits for one young lock and claims that key. Once it may proceed, it deletes every row of
the page that nothing blocks. It wounds no holder, and reports none to the blocking limit.

**Rejected.** Deleting only the awaited row would take one round per row, and a waiting batch would claim hundreds of keys.

**Test.** `TestStreamOfShortReadersStarvesNoSpanDeletion` failed before, and `TestDeletionThatWaitsForAnOpenTransactionDoesNotAbortIt`
guards the wait. The original script passes.

**Cost.** Readers of the prefix wait for one entry per page, or up to 500 ms if another reader keeps its lock that long.
