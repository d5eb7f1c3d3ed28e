# Read-only transactions used up the disk reserve

Found by a model that wrote none of the code, testing the core.

**Symptom.** Puts filled three disks of 320 MiB up to `DISK_FULL`. After 791,000 read-only transactions, two nodes had exited with `ENOSPC`.

**Cause.** Since [their outcome is stored](committed-read-only-transaction-has-outcome-aborted.md), they write at any storage pressure. So did batches of only conditions.

**Fix.** Commits that change no key may use a quarter of the space above the margin, and then get `DISK_FULL`. If the coordinator has no report of the disks, the leaseholder
writes an abort in place of the record, and the error is `UNAVAILABLE`.

**Rejected.** The first version gave them the limit of deletes. Their outcomes would then have blocked all deletes for 24 hours.

**Test.** `TestScarceDisksAcceptOnlyDeletes` fails without either check.

**Cost.** On such disks, clients must read with `Get`, `Scan` or a snapshot, which store nothing.
