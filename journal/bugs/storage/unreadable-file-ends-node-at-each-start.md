# An unreadable file ends its node at each start

Fixed for tables, and open for other files. Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** After one flipped bit in a table's ext4 inode, or with `EIO` for a log segment, `log/END`, Pebble's manifest or `INVENTORY`, every start exited with code 1.
A model that tested storage found the same for damaged inodes of other files, and for bad sectors in directories.

**Cause.** Only `EIO` from a table counted as possible damage. File systems report damaged metadata as `EBADMSG` or `EUCLEAN`.

**Fix.** All three errors count for a table. `TestNodeWithADamagedTableInodeKeepsVoting` fails without it.

**Failed attempt.** Other files got the check of a table, and then `END` and `INVENTORY` were removed, and any other file led to a quarantine. The finder's five cases passed, but
that [quarantined intact clusters](intermittent-read-errors-quarantine-all-nodes.md), and was undone. It also could not remove a file with a damaged inode.

**Left to try.** A node could ask the leaseholders of its groups before such a quarantine, as a log-only node does. It would have to do so without its log or store.

**Test.** `TestUnreadableFileOnAWorkingDiskCountsAsDamaged` is the expected failure.
