# An unreadable file ended its node at each start

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** After one flipped bit in a table's ext4 inode, or with `EIO` for a log segment, `log/END`, Pebble's manifest or `INVENTORY`, every start exited with code 1.

**Cause.** Only `EIO` from a table counted as possible damage. File systems report damaged metadata as `EBADMSG` or `EUCLEAN`.

**Fix.** All three errors count, and other files get the [same check as a table](read-outage-costs-intact-nodes-their-rows.md): ten failed reads in 10 s, while the disk writes and reads a new file and most old tables.
The file is then treated like one with invalid content. `END` and `INVENTORY` are removed, and any other file leads to a quarantine. Otherwise the node exits with its data unchanged, as it does after a failed write and on an unverified copy.

**Rejected.** Ignoring a read error of `END` or `INVENTORY` at once. A brief fault would then turn off the detection of incomplete copies.

**Tests.** `TestUnreadableFileOnAWorkingDiskCountsAsDamaged` and `TestNodeWithADamagedTableInodeKeepsVoting` fail without the fix. `TestBriefOrDiskWideReadFailureKeepsTheData` guards the other side. The finder's five cases pass.

**Cost.** The recovery starts after 10 s. A fault that affects only one file for longer than that, and then ends, costs a rebuild. A damaged inode of `END` or `INVENTORY` cannot be removed, and needs `fsck`.
