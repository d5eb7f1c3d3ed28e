# The fastest two of three

## Problem

A majority is any two replicas, but a response needed two particular ones. The leader acknowledged a Prepare when it applied the
entry, which it does after its own sync. And it left the response to the follower in the coordinator's zone: its own copy waited up to
10 ms for a frame, unless that follower was known to be dead or slow. A disk that is 10 ms slower is neither.

The earlier checks missed it because every disk fault in them was large enough to make the node slow, and they measured only after
its leases had moved.

## Steps

`TestTransferLatencyAfterAFault` runs transfers on 15 nodes in virtual time, with 1 ms between zones. Its steady p99 is 3.8 ms. The cells
are the usual p99 of 100 ms, in ms. The first row still had the simulation's random scheduling stalls, with a steady p99 of 6 to 8.

| Design | A follower syncs in 10 ms | The leader syncs in 10 ms | The leader syncs in 200 ms, until its leases move |
|---|--:|--:|--:|
| Before | 7 to 10 | 25 to 37 | 660 |
| The leader acknowledges at the commit, and waits only briefly for the slower follower (a2e1851) | 6.1 | 5.9 | 6.0 |
| The other follower acknowledges to a lagging one's zone | 4.6 | 5.9 | 6.0 |
| A node with a slow disk gives up its leases | 4.6 | 4.6 after 0.8 s | 6.0 |

The second row is four hops instead of two, which is just over the target of 2 ms. The third is three hops, and also lowers the p99
beside a dead node from 5.8 to 4.8 ms. The fourth also ends the wait of locks for the leader's apply.

## Options

| Question | Rejected by reasoning | Built |
|---|---|---|
| When the leader sends its copy at once | Whenever the other follower was first. Each of two equal followers is second for half of the entries, so that adds frames in the steady state | After half a batch interval, at least 0.5 ms. The wait grows with the interval, and so with the cost of a frame |
| | When the follower is a whole entry behind, which needs no timer but costs an interval | A deadline that the follower's response removes, so a steady loop has no further wake-up |
| A leader's slow disk | Apply before the sync. The store would be ahead of the log that a restart replays | Only the acknowledgement moves |
| Moving its leases | A lower threshold for a slow node. That also moves clients, aborts transactions and blocks handovers, for as long as the hardware differs | A weaker state that moves only leases |
| | Judge at the leader, from the followers' responses. It cannot tell when a distant node may have its leases back | Nodes compare the medians of their syncs |

## Wrong guesses

- **That the other follower can replace the lagging one.** With 20 ms between zones, a local follower that is 10 ms late is still first.
  Both now get the acknowledgements.
- **That lateness is the time after the commit.** A more distant follower is then always late, although it is the nearest to its own zone.
  The wait now includes the difference of the two followers' heartbeat round trips.
- **That measured lateness makes the slow state redundant.** A node that runs 5 ms of every 50 sometimes responds to the leader in time and
  pauses before its direct acknowledgement. `TestSlowNodeLosesItsLeaseOnceAndRegainsItWhenHealthy` found that.

## A defect beside it

A deposed leader redirected every caller but those of its uncommitted Prepares. Their routers noticed only through another call to the
group, or after 1 s. `TestDeposedLeaderRedirectsThePreparesOfItsUncommittedEntries` took 1,018 ms before the fix.

## Separate machines

21 nodes and 3 generators on virtual machines of 4 cores, about 2 ms apart. Each row is one run, and each pair ran back to back. Cells are
the p50 and p99 in ms, from 2 s into the fault. In the first pair they are the range of single seconds, and the new version has only the first step.

| Version | Transfers/s | Steady | A follower syncs 10 ms later | The leader does | The leader syncs 200 ms later: p99 of the first second; slowest |
|---|--:|--:|--:|--:|--:|
| bde6184 | 21,000 | 13 to 14; 26 to 36 | 14; 29 to 32 | 23; 38 to 42 | 501; 1,080 |
| The first step | 21,000 | 13; 28 to 30 | 14; 28 to 32 | 14 to 16; 28 to 31 | 124; 859 |
| Without these changes | 30,000 | 14.5; 32.5 | 16.0; 35.5 | 28.5; 46.5 | 1,001; 1,727 |
| All three steps | 30,000 | 14.0; 36.0 | 13.0; 27.0 | 17.0; 37.0 | 263; 877 |

The steady p99 moves by more than 2 ms from second to second on these hosts, so they cannot resolve the target. The slowest transfers
of the last column wait for locks, which the leader releases only after its sync.

**A fixed wait added frames after all.** On this network a quarter of the acknowledgements missed a wait of 0.5 ms, and a leader with an interval
of 1 ms sent 13 to 41% more frames. The simulation had no jitter, so its test had passed. Each follower now has an allowance that follows the 98th
percentile of its delay, up to 4 ms. With 2 ms of jitter in the simulation, 144 of 500 acknowledgements were late before and fewer than 25 after.
The frames were not measured again on machines.
