# A log-only replica truncated the second copy of commits

**Found by** models that wrote none of the code: one read the project's journal, and one tried other systems' bug reports on real processes.

## Symptom

With b stopped, c lost a table and became log-only. Nodes a and c acknowledged a commit and 200 MB more. After a was killed and b started, no file of c had the
commit, and 12 of 16 ranges stayed unavailable.

## Cause

Checkpoints and the memory budget dropped applied entries, on the assumption that the rows replace them. A log-only replica stores no rows.

## Fix

A log-only replica keeps each entry until all voters have it, and its checkpoint includes those entries. Once they take half of the retained-log budget, it tells
the leader, which refuses writes while a voter lags. The other half lets the leader usually serve that voter from its own log.

| Option | Why not |
|---|---|
| Skip the node's checkpoints | One lagging voter would keep the log of all groups, and a restart would load all of it |
| The replica refuses appends at the limit | The membership change that replaces a dead voter needs its acknowledgement, and commits would be ambiguous instead of refused |
| Store new rows, as a replica with a row gap does | The lagging voter's gap usually starts before the damage, so no stream of those rows could close it |

## Tests

`TestLogOnlyReplicaKeepsTheEntriesThatAVoterLacks` had no leaseholder before the fix, and `TestFullLogOnlyReplicaStopsWritesUntilTheGroupHasAnotherCopy` got a commit.
In the finder's script the import is refused at the limit, b and c return the commit after 1 s, and it exits with 0.

## Cost

With one voter log-only and another down, writes stop after at most 64 MiB of entries per node, plus those of the 200 ms between two reports. The checkpoint of a
log-only replica has a new optional suffix.

## Not covered

If the lagging voter gets a snapshot, and the leader's disk is lost while the rows stream, the kept entries cannot fill its gap. That is a second lost replica before the first is rebuilt.

## The entries outgrew their limit

The abort of each refused write was retained too. A coordinator repeats the refusal by itself for 5 s, while the lagging voter stays unreachable and listed.
`TestRepeatedRefusalsAddNothingToAFullLogOnlyReplica` fails without that. The writes in flight at each expiry, commits without writes and outcome queries have [a second limit](../storage/full-log-only-replica-keeps-growing.md).

## Open: writes stop at the limit

Accepting more needs the entries on the disk only. That was read, not built: it needs a stored format, a Raft storage that reads from the store, and merges in a store that cannot list its tables.
Dropping the entries instead would restore the loss above.
