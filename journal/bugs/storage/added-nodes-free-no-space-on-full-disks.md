# Added nodes freed no space on full disks

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** Three disks of 400 MiB were full. After a node joined each zone, 44% of the rows moved away, but no space returned, and puts still failed with `DISK_FULL` 80 s later.

**Cause.** A departed replica's rows are cleared in the write buffer, and merges see that only after a flush. A full node takes too few writes to flush before its next collection round, up to 15 minutes later.

**Fix.** A full node starts a checkpoint once its write buffer has a cleared span. Deleted keys need no such rule, because the round that expires them has a checkpoint.

**Test.** `TestFullDiskFreesTheRowsOfAReplicaThatLeft` fails without the fix. In the finder's script, puts resume within 21 s of the join.

**Cost.** Up to one checkpoint for each replica that leaves a full disk.
