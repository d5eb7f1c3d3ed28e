# Steady periods against the Raft library

A steady period repeats part of the library's replication. Its only check was that the replay reaches the same commit index, beside
ten scripts. Neither showed that the messages and records in between are those of the library.

## Design

| Option | Verdict |
|---|---|
| Two clusters, one with steady periods disabled | Not built. It needs a switch in production code, and the inputs diverge with the first message that is batched differently |
| A plain `RawNode` on `MemoryStorage` beside each replica, with the same inputs | Chosen. The inputs are equal by construction, and the reference shares no code with the replica |

Three voters and a learner run under loss, duplication, reordering, truncated appends, partial syncs, stalled disks, isolated
leaders, elections, transfers, compactions and joint membership changes. A second test sends one follower any part of any leader's log.

## Differences

Both tests pass 10,100 seeds, and no difference was a fault. Each one below failed a seed, and the comparison now allows exactly that.

| Difference | Why it is safe |
|---|---|
| A follower handles the library's pending output before an append, so an earlier rejection does not wait for that append's sync | The library may be drained at any time. The reference is drained at the same moments |
| A follower's period applies nothing before its first sync | That sync is pending. The test requires equality once all is synced |
| One sync yields one acknowledgement, so an append can carry a commit index that the library passed or had yet to reach in that batch | It is within the library's values at the batch's start and end |
| A sync that ends as a candidate's term begins makes entries applicable earlier or later | The library ignores a sync of an earlier term, and the two see the responses in another order. The test requires that an applicable entry is committed and durable |

Two further failures were errors of the reference: it dated a write by the replica's whole batch, and read the index of a snapshot too late.

## Injected bugs

The default 100 seeds detect 31 of 33 bugs, most within the first ten seeds:

- **Leader:** a learner votes; two of four voters are a majority; the leader counts its unsynced log; a match index falls; an
  acknowledgement of another term, of a paused follower, or a rejection counts; a paused follower gets entries; a wrong commit index is sent;
  a period begins in a joint or proposed configuration, or with pending output.
- **Follower:** a duplicate is appended; pending output is not handled; the message's term, the last entry's term or the role is not checked; the
  commit index falls, or exceeds the append; unsynced entries are applied; a period takes a membership change, or begins before one is applied.
- **Syncs:** no record is written; a late sync ignores its term, or does not tell the library; acknowledgements of two terms are merged.
- **Replay:** it omits acknowledgements; a leader or a follower replaces unsynced entries by placeholders; it reports everything as durable; it
  shows the compacted bounds.

The other two each remove one condition. `LogTerm` must be the current term, which the check of the last entry's term implies by
log matching. A streamed follower's `Next` must be the end of the log, which can fail only around the size limit of one append. The test stays below that
limit, because the two storages measure entries differently.

The whole group at first missed four bugs, in 200 seeds. Truncated appends exposed one. Three need a conflicting entry at the very end of a log, or two terms
in one sync. Isolated leaders and stalled disks did not produce those, and the test of one follower does within three seeds.

## Direct tests of the leaseholder

The leaseholder had been tested only through the simulation. Its direct tests apply entries on demand, and cover 75% of its statements. Of 25
injected bugs they first missed two: a read span that ignores pending writes, and a decision that does not advance the clock. Each now has a test.
The new assertions of the lock table and the router held in the simulation's default seeds and scripts.
