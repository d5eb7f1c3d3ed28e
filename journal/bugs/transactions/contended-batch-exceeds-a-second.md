# A contended batch took over a second without a fault

**Found by** seed 2400151, the only failure of the seeds 2400001 to 2402000 at e04a67e.

**Symptom.** A batch got its failed condition after 1.03 s of virtual time. The simulation allows 1 s without a fault.

**Cause.** The batch took no lock: the time went to its confirming read. That waited for the adds of staged transactions, which stood in the
queue of another key for 0.5 s. A handover then moved one of the read's keys, and the coordinator started the whole read again. The new read
also waited for every lock that had been taken meanwhile, so for the queue a second time. Each further handover could repeat that.

**Fix.** Only the request whose keys have moved is sent again. It keeps its bound, the source's clock at its arrival, because locks keep their
timestamps in a handover. A read also keeps its bound through a freeze that is cancelled.

**Test.** `TestWaitingReadIgnoresLaterLocksAfterAHandover` failed before the fix, and replaces the test of the seed, which passes too.

**Cost.** One more field in two peer messages, so the peer protocol has version 6.

**The same mistake** was in the clock queries of snapshots and scans. A moved query is now repeated with its bound, for the ranges that the earlier directory gave its group.
`TestWaitingSnapshotIgnoresLaterLocksAfterAHandover` failed before that, and `TestSnapshotIncludesAnUnresolvedCommitThatAHandoverMoves` checks that it stays fresh.

**Not covered.** A scan that skips the clocks takes a new bound for its unread ranges. So did [any read after a lease move](read-waits-for-later-locks-after-a-lease-move.md).

**Open again.** At 913fed2, after later changes of timing, a declined batch of seed 2400151 takes 1.04 s. It waits three times: 0.29 s for its prepares,
0.43 s in the first round of its confirming read, and 0.33 s in the second. The first round keeps its bound through a handover, but returns a version that was committed
during its wait. The second round reads the other group at that timestamp, so it waits for locks that were taken after the read began.
`TestDeclinedBatchIgnoresLocksTakenAfterItsConfirmingReadBegan` is the expected failure. It shows the third wait, which needs no handover, and not the total of a second.

**A failed attempt.** A blocked read remembered its blockers, and pinned the highest of their commit timestamps instead of the newest version. That passed the test, but the seed
still took 1.04 s, and the seed's scenario gained nothing over 300 other schedules:

| Requests of about 180,000 | Before | With the attempt |
|---|--:|--:|
| Declines above 1 s | 106 | 106 |
| Gets above 1 s | 64 | 65 |
| All above 1 s | 209 | 219 |

The blockers are lost in a handover, after which the read must include all that is resolved. And a blocker that waits in another key's queue commits at a late timestamp anyway: in the seed,
284 ms after the read's bound. The read has to include that commit, and so waits for every lock below it. The attempt changed the argument for freshness without a gain, and was dropped.

**Fixed for rejections.** A rejection now carries its version, so the decline reads the other keys at that timestamp and has no third wait.
A value above 1 KiB was left out, and took the old path. Its rejection now has the timestamp alone, and the coordinator reads the value there. That is one round for the value and one for the
other keys, which ignore later locks. The encoding is unchanged: earlier releases send a timestamp of zero, and ignore one that comes without a version.
`TestBatchDeclinedForALargeValueIgnoresLaterLocks` was the expected failure.

Sending a truncated value was rejected without a trial. The leaseholder knows only the folded conditions, and a prefix that equals a compared value would pass a check that must fail.

Seed 2400151 passes, but its schedule has changed since. A rejection without a fence, and one of a transaction that has scanned, still need a fresh read. A batch also still waits in the queue of a contended key.
