# Read-only transactions used up the disk reserve

Found by a model that wrote none of the code, testing the core.

**Symptom.** Puts filled three disks of 320 MiB up to `DISK_FULL`. After 791,000 read-only transactions, two nodes had exited with `ENOSPC`.

**Cause.** Since [their outcome is stored](../transactions/committed-read-only-transaction-has-outcome-aborted.md), they write at any storage pressure. So did batches of only conditions.

**Fix.** Commits that change no key may use a quarter of the space above the margin, and then get `DISK_FULL`. If the coordinator has no report of the disks, the leaseholder
writes an abort in place of the record, and the error is `UNAVAILABLE`.

**A second cause.** The finder's script still ended a node after 43 s. A flush wrote checkpoints of 7 MB into one file with the key log, whose rows kept that file after a merge had excised
the checkpoints. That space counted as no growth. Flushes and merges write them to separate tables, at the cost of one more file per flush. The script then passed with 1,358,693 reads.

**Rejected.** The first version gave them the limit of deletes. Their outcomes would then have blocked all deletes for 24 hours.

**Test.** `TestScarceDisksAcceptOnlyDeletes` fails without either check, and `TestKeyLogKeepsNoFileWithReplacedMetadata` without the separate tables.

**Cost.** On such disks, clients must read with `Get`, `Scan` or a snapshot, which store nothing.
