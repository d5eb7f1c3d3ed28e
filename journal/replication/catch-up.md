# Catching up

## The problems

| Fault | Cause |
|---|---|
| A majority that included a lagging replica committed nothing until its snapshot was installed: 7 s on a small store, minutes at 100 GB | The rows came first and the state last, and Raft pauses a follower until it has the state |
| At 100 Mbit/s a snapshot never finished, and transfers failed | Each of up to 8 streams per loop re-sent its 1 MiB chunk every 250 ms, which is 270 Mbit/s |
| A returning node delayed transfers | The library sends a follower up to 32 MiB of entries at once, and a repair had no limit at all |

The earlier checks missed them because the simulated network had no bandwidth, stores were small, and no scenario failed a
second node during a snapshot.

## Options for counting a replica early

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Append without applying until the rows have arrived | The log grows for minutes, in memory, and each checkpoint appends the unapplied entries again |
| Apply without storing rows, as a witness does, and repeat incremental snapshots until one is short | Every commit meanwhile has its rows on the leader's disk alone, once the log is truncated |
| Install the state first only when the group needs the replica | Two orders of one protocol, of which the rare one would be the dangerous one. It also starts only after a failure is detected |
| **Always install the state first, apply and store new rows, and fetch the old ones** | |

A witness and a replica with row gaps share the rules for elections (`lacksRows`). They differ in that the second keeps
what it applies.

## Why it is safe

A *row gap* is the entries between a replica's applied index and the index of a state that it installs.

**Voting.** The replica has a real Raft log from the state's index on, and the state is durable before its first
acknowledgement. It votes for the same candidates as any follower, and its promises count. It must be able to win, because it
may have the longest log.

**Serving.** A leaseholder is created in one function, which requires no gaps. The gaps are in the checkpoint, so a restart keeps
them. A leader with gaps commits the entry of its term, brings the followers up to date, and transfers the leadership to one
without gaps. If its own gaps close first, it serves.

**Exact rows.** Applying reads the store only for the base of a counter. The state and the checkpoints of such a replica list
all bases, and the Lock that creates a counter has its base. That had one exception: after a handover the lock table predicted
nothing for a Decide. It now predicts from the applied record, and in the one undetermined case the add waits for the apply.
A counter without a base can therefore come only from an entry of an earlier release. Its sum is then omitted and the entry
joins the gaps.

**No single copy.** Each committed entry is on two voters, in the log or as rows. The leader counts an acknowledgement only for
entries that the replica has logged, or that were committed without it. A replica drops logged entries only for a state, and
first applies those that are committed, which it can tell from the leader's term boundaries. So the gaps of two voters never
overlap, and after the loss of any one disk the other two can restore each other. That needs no retained log, so truncation is
unchanged. A membership change is the one step that removes a copy: the joint configuration lasts until a second new voter has
acknowledged it without gaps. A witness is replaced only while the other two have none.

**A failure in mid-stream.** Rows are final facts, so a partial stream leaves nothing wrong. If the source or the receiver
fails, a new stream starts from the same timestamp, perhaps at another replica. A change of leader does not affect it. The
gaps count as closed once a checkpoint without them is flushed. A log record then exposes a later rollback of the store.

**Garbage collection.** The replica's spans are not collected, and a running round is interrupted, so no deletion disappears
before the version below it arrives. The source may have collected versions that entries up to its own applied index read, so
the receiver applies that far before it closes the gaps. A source with gaps lists keys only below its own complete timestamp,
and only in the spans that it had then.

**Handovers.** A leader proposes no Freeze while a follower has gaps, and such a follower confirms none, so a target finds all
rows. A stream belongs to one generation and ends when that changes. A replica whose directory is ahead of its log neither sends
nor imports rows, because its node may have cleared a span that it still lists.

## Wrong guesses

- Gaps could be closed piecewise, by intersecting them with those of each source. But a version from the second source may have a
  deletion that the first has collected. One stream must cover all gaps.
- A replica that missed a gain could import everything, as before. A source with gaps would then restore a version whose deletion
  the receiver had collected. The receiver's complete timestamp now still applies to the spans that it had.
- An add could simply wait for every Decide of an adopted transaction. `TestLateAbortOfAnAdoptedCommittedRecordLosesNoAdd` requires
  that it does not.
- Key lists were thought to be right. A deletion that a list causes is placed just above the deleted version. The next snapshot
  from that store omitted it as too old, and listed the key because it had a version. A third replica kept the key for good
  (`TestKeyListPassesOnADeletionThatAnEarlierListCaused`).

## What the tests found

Removing each of 13 rules in turn failed a test only after three tests were corrected: two catch-up scripts had waited for the
node to be ready, by which time it had caught up, and the bases of frozen counters needed a unit test. Every counter had its
base in 600 seeds with a temporary check on all replicas. Those seeds passed, but of the next 500, two failed:

| Failure | Cause |
|---|---|
| **A replica lost entries that it had acknowledged**, and reported it at its restart | The checkpoint that closes the gaps cleared `needsCheckpoint` although the log had unapplied entries. The earlier callers of that function had none, or appended a record next |
| The library panicked on a commit index past its log | The response to an entry overtook the held response to the snapshot before it. That order was possible before, but needed a change of leader during the flush |

## Flow control

The receiver requests one chunk at a time, and sizes the next by the round trip above the lowest that it has seen to that peer:
up to double below 3 ms, down to half above. A repeated request has no data, and the sender answers it with a status. A connection
keeps its order, so a status that overtakes its chunk proves a loss, and nothing else causes a second transmission.

Rows come from the other follower if it has them, so they use neither the leader's loop nor its link. For a move they come from
the outgoing replica, within the zone.

Catch-up from the memory log bypasses the library, whose limit of bytes in flight is also that of ordinary appends. A fixed window
would never catch up if the load times the round trip exceeds it, so each append has the log's growth plus the window.

Two more delays appeared with real processes:

- A state is durable after a flush, which ran at its usual pace. Four groups took 1.6 s in three flushes. Pacing is now suspended
  while a voter waits for one, and no rows are requested meanwhile.
- A pass applied a quarter of the backlog, and at a restart that is the whole replayed log. After 5 s of load the first passes
  took 66 and 73 ms, while the node already coordinated requests. The replay now adds 48 KiB to each pass.

## Measurements

Three local nodes with 1 ms between zones. Other work kept all cores busy (a load average of 20 to 125 on 32 cores), and each
figure is one run, so the latencies are upper bounds and do not show small effects.

| Scenario | Before | After |
|---|---|---|
| A replica is rebuilt from 100 MB over 100 Mbit/s | Not finished in 60 s, as reported | 100 and 101 MB forwarded; the whole script takes 14 s |
| A node is 5 GB behind, and another is killed 3.5 s after its start, at 2,000 transfers/s | | It counted 0.4 s after its start. No transfer failed in two runs, and the slowest took 545 and 575 ms. Rows arrived at 135 MB/s |
| The same, but the other node is killed 1 s before that start | | All groups had a leaseholder 1.3 s after the start. The transfers that had queued without a majority needed about 3 s more, and 1,267 timed out or were shed |
| A node returns after 8 s at 8,000 transfers/s | 3,653 failed transfers | None; the slowest took 311 ms |
| A node returns after 20 s at 8,000 transfers/s, at a load average of 24 | | p99 of 49 and 27 ms in the next two seconds, against 7 ms before. All rows after 2.7 s |
| Nodes of 2 cores: one returns after 35 s, and another is killed 2 s later, at 8,000 transfers/s | 18,990 failed | None |
| The same at 12,000 transfers/s | 78,868 failed, from the kill on | 23,137 and 28,878 failed, from 4 and 7 s after the kill |

Not measured: the p99 of a return at peak load on idle cores, and the gain of each pacing rule alone.

## A witness as the leader of a voter with row gaps

Simulation seed 23524 never converged. The leader lost its rows just after it had sent its state to one follower. The other follower
had the last entry of that gap in its log, did not know that it was committed, and needed a snapshot. A witness sends none, and it passed
the leadership only to a follower with all rows, so the group stayed unavailable although the two followers had every row between them.
A witness now passes the leadership to a follower with gaps while a voter needs a snapshot. Letting the witness send its state was
rejected, because the state has the bases of pending adds, which come from rows. The scripts had tested witnesses and gaps only separately.

## Not solved

[restart-under-load.md](restart-under-load.md) later solved the first.

- In the last scenario commits resume, but one node then leads every group and its loop is saturated. The queue from the failover
  does not drain, and requests are shed. The loop's delay also holds the rows at 2 MB/s, so the other node cannot take leases for
  20 s. Subtracting twice the leader's batch duration from the delay raised that to about 50 MB/s and ended the stream after 8 s,
  but 59,889 transfers failed, in a run during which the load average rose to 82. It was not kept, and deserves a repeat on idle cores.
- An interrupted stream starts again from the first key. A cursor would have to say which source had listed which keys.
- A follower told its committed entries from at most 2,048 term changes. [That limit is gone](../bugs/replication/many-term-changes-leave-rows-on-the-leader.md).
