# The time of an abandonment could precede the commits that it lost

**Found by** a model that wrote none of the code, testing formats, upgrades and storage. v0.1.2 has the bug, and v0.2.0 fixed it only for most continuous backups.

## Symptom and cause

One node was down, and the wall clocks of the other two ran 20 s ahead during a transfer. One of those was lost, and the other returned to an older disk with a correct clock.
After the abandonment, a feed continued from the lost commit and skipped a later one. A continuous backup did the same, and restored a total of 270 instead of 300.

The remaining nodes date an abandonment with their own clocks, and the cluster refused only the timestamps below that time. The clock ceiling that covered the lost commits was lost with them.

## Options

| Option | Verdict |
|---|---|
| A later time for the abandonment | Impossible. The remaining disks are the same for every lead, so no function of them bounds it |
| Compare a backup's oldest snapshot with that time | v0.2.0 does so, and it stays for clusters of that release. It helps no plain position |
| A history ID beside each position | Exact, but every consumer that stores an integer keeps the bug |
| Refuse the node bits of the abandoned node | The rolled-back node keeps its ID, and issued such timestamps too |
| An offset from the number of abandoned nodes, behind a new cluster version | A zone of 20 nodes wraps the 12 bits, and an unfinalized cluster stays unprotected |
| Raise `HistoryStart` to the time of the abandonment | It would reset the ages of rows. Only its low bits are needed |
| The record of an abandonment changes the [node ID offset](../../backup/timestamps-name-their-cluster.md) | Chosen. No format changes, and every release from v0.1.1 on follows the offset and refuses other node bits |

## Fix

The record raises the offset by the number of node IDs, rounded up to a multiple of 128. No timestamp of the lost history has the new node bits, whatever its clocks showed.

- **Before the record.** Groups resume first, and the system group may wait for long. So a node that knows of an unrecorded abandonment already issues and accepts the next offset.
  Refusing all snapshots meanwhile was simpler, but would have broken paged scans in a cluster whose system group never returns.
- **A node that has missed the abandonment** drops the read results of peers that know more. One that lacks only the record [defers](offset-change-stalls-requests.md) their data, as it does after a restore.
- **A feed that started at a time** is checked by its present position when the offset changes.
- The server read its directory before it took the results of a feed, so a result could be newer than the directory. It now reads them in the other order.

## Tests

The four tests of `hazards/abandonment_clock_test.go` cover a snapshot, a feed across restarts, the time before the record, and a node that has missed either. The first was the expected failure.
`TestAbandonmentSharesNoNodeBitsWithThePreviousOffset` covers the arithmetic. The finder's script exits with 0: the feed and the backup end with `HISTORY_EXPIRED`.

`TestAbandonmentEndsTheEarlierSnapshots` passed by a race. It read at the observer's `Peek`, which has no node bits, and the leader dated the abandonment one scheduling delay later by its own clock.
In 12 seeds, the date on the first node followed that timestamp by −40 to 146 µs, apart from one at 41 ms, and was below it in two. The test now uses the timestamp of a read, which its node bits end,
and a time that precedes both remaining clocks.

## Costs

- The record aborts the open transactions and ends a running span deletion, both with a retryable error. A node defers its peers' data until it has that directory.
- After an abandonment, a read at an arbitrary integer fails, as on a restored cluster. Issued timestamps and converted times work.
- A node that has yet to learn of the abandonment can give a commit the earlier node bits. A consumer that resumes exactly there must start from a snapshot.
- Each abandonment uses at least 128 of the 490 node IDs within which a cluster and its restored copy are told apart.

## What remains

These positions have no distinct node bits, so only the time of the abandonment ends them:

- A converted time. It names no history, and must stay valid as an argument.
- Any in a cluster that has used 496 node IDs or more. Two offsets would overlap, and timestamps must stay unique.
- Any if v0.2.0 or an earlier release holds the system group's lease at the abandonment, or if a node has run v0.1.0 since the cluster got an offset.
- One from between two abandonments that share a record, or from so many abandonments ago that the offset has wrapped: 20, in a cluster with up to 111 node IDs.
