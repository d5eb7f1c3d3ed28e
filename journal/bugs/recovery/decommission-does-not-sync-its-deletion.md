# A decommissioned node did not sync the deletion of its data

**Found by** a model that wrote none of the code, reading it.

**Symptom and cause.** The node deleted its store and its log, and exited without a sync of the data directory. A machine that was switched off at once
could keep rows that the operator believed deleted. It could not serve them, because the marker `DECOMMISSIONED` is synced first.

**Fix.** The node syncs the data directory after the deletion.

**Test.** `TestDecommissionSyncsTheDataDirectoryAgainForItsDeletion` fails without the sync. It cannot check the order, because the server has no simulated disk.
`strace` of a real decommission shows the `fsync` after the last `unlinkat`.
