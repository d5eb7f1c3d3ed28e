# An unreadable file ended its node at each start

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** After one flipped bit in a table's ext4 inode, or with `EIO` for a log segment, `log/END`, Pebble's manifest or `INVENTORY`, every start exited with code 1.
A model that tested storage found the same for damaged inodes of other files, and for bad sectors in directories.

**Cause.** Only `EIO` from a table counted as possible damage. File systems report damaged metadata as `EBADMSG` or `EUCLEAN`.

**Fix for tables.** All three errors count for a table. `TestNodeWithADamagedTableInodeKeepsVoting` fails without it.

**Failed attempt.** Other files got the check of a table, and then `END` and `INVENTORY` were removed, and any other file led to a quarantine. The finder's five cases passed, but
that [quarantined intact clusters](intermittent-read-errors-quarantine-all-nodes.md), and was undone. It also could not remove a file with a damaged inode.

**Fix for other files.** A node quarantines a store or a log with an unreadable file, and joins under a new ID, if both conditions hold:

1. The same page fails in ten attempts, a second apart, while the file's directory and the rest of the disk work.
2. The nodes in `peers.json` report that every group has a leaseholder, and that every other node is up with its rows, and neither lags nor drains.

Nodes that share an outage are not up for each other, so none of them quarantines. That is what the failed attempt lacked. Otherwise the node exits as before, and names the condition that failed.
The quarantine is never deleted automatically. An unreadable `INVENTORY` is ignored unless the log is a copy, because only a copy needs it.

**Rejected.** Removing an unreadable `END` or `STOPPED` would save a rebuild, but is impossible with a damaged inode, and needs a proof for each file that its absence hides no loss.

**Tests.** `TestUnreadableFileOnAWorkingDiskCountsAsDamaged` was the expected failure, and now also requires the rebuild and the value. `TestNodeWithAnUnreadableInventoryKeepsItsID` fails without the fix.
`TestTwoNodesWithUnreadableLogsKeepTheirData` and `TestOnlyAnIntactClusterAllowsTheQuarantineOfAnUnreadableFile` cover the second condition.
On ext4, with one changed byte in the inode of a segment, `MANIFEST`, `END`, `STOPPED` or `OPTIONS`, the cluster was healthy within 18 s. v0.2.0 exited with such a segment. With a second node stopped, the node kept its data.

**Cost.** Such a node exits or recovers after 10 s instead of exiting at once. Any other node that is down or lags prevents the recovery until the next start.

**Limit.** The file system refuses to rename or replace a damaged directory, or an `INVENTORY` with a damaged inode, so those need `fsck`. `TestNodeWithADamagedDirectoryStarts` is the expected failure.

**A last copy.** A model that wrote none of the code then noticed, by reading, that the check of the cluster ignored groups whose replicas differ.
Such a node may have the last copy of a row, so it now keeps its data. `TestOnlyAnIntactClusterAllowsTheQuarantineOfAnUnreadableFile` has the case.
A group that was only uncompared did not count at first, which [lost a row](read-errors-quarantine-a-last-copy.md).
