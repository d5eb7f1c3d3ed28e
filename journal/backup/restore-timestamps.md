# Commit timestamps through a restore

## Problem

A backup had only keys and values, and a restore wrote them in batches with new timestamps. `examples/ledger` sorts an
account's entries by commit timestamp, so after a restore it printed a balance of -850 that never existed. Also, a read at
a timestamp before or during the restore succeeded, with no rows or a part of them.

The tests missed it because they compared keys and values only. The loss of the timestamps was documented, and nobody
checked that sentence against the promise that timestamps are the serial order. No test ran the example after a restore.

## Options

Only the last was built. The others were rejected by reading the code, so there are no measurements to compare.

| Option | Result |
|---|---|
| Store the version at its original timestamp | An incremental snapshot drops versions below the follower's threshold, so a lagging follower would lose restored rows. Read validation and the history horizon also assume that nothing commits in the past |
| Commit the rows in their original order | Needs a sort of the whole backup and serial commits, and timestamps that clients stored would still differ |
| Store the version at its real commit, with the original timestamp as payload | Chosen. Replication, the key filter and garbage collection see an ordinary insertion. Only the response to the client substitutes the timestamp. It costs 8 bytes per restored row, and one byte per version in a read result between nodes |

## Consequences

- Closing the cluster advances its clock above the snapshot timestamp. Opening it stores `HistoryStart` in the directory
  (format version 2), and reads below that fail. Reads between the snapshot and the end of the restore could be served
  from the restored state, but that needs a timestamp translation in the read path.
- The rows of a version 1 backup all get its snapshot timestamp. A tie is visible to an application, and a false order is not.
- An import stays a sequence of ordinary commits: the cluster is open, so earlier timestamps would contradict its reads.
