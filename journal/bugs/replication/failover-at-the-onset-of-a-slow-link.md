# A failover at the onset of a slow link took seconds

**Found by** a model that wrote none of the code, testing [the fix for a newly slow link](failover-over-a-newly-slow-link.md). v0.2.1 has it.

**Symptom.** The round trip between two replicas rose to 200 ms, and the third was killed within 0.3 s. Transfers waited for up to 7.6 s.

**Cause.** The round trip was not measured yet, so the second replica began its pre-vote before that of the first arrived. Each granted the other's, and both then voted for themselves.
Later campaigns had no rank delay, and split again.

**Fix.** A replica that grants the pre-vote of a preferred one while it awaits its own responses drops them until its next campaign. With two voters, that is exactly the case in which the vote would split,
so it needs no estimate of the round trip. It yields once per term, and never to the former leader.

The time is that from the kill to the first successful get in the simulation, for kills 0 to 400 ms after the change:

| Round trip | Before | Rank delay after a split vote | Yielding |
|---|---|---|---|
| 200 ms | 1.4 to 4.7 s | 1.4 s | 0.8 s |
| 300 ms | 1.9 to over 10 s | Over 1.5 s, so the test's get failed | 1.2 s |

The rank delay is commit 6a700ca6f, which the next one removes. It leaves the first split, and gained nothing beside the yielding.

**Lapsing leases.** At 350 ms the election ended in time, but gets still took 8 to 9 s, also if the kill came 1 s later. Such a lease lapses during each heartbeat interval, and two rules missed that:

- A read waited for the next promise only for the least round trip of the last 5 to 10 s. It now uses the recent one, [unless that exceeds a lease](slow-link-on-slow-disks.md).
- A router's probes, 100 ms apart, all arrived during a lapse, so it refused calls at once. A leader that awaits a renewal now names itself.

The first get then succeeds after 1.4 to 2.2 s.

**Cost.** If the preferred replica cannot win, the election takes one more vote timeout, usually 250 to 375 ms. A leader that has lost its promises holds requests for one recent round trip before it redirects them.
A replica of an earlier release does not yield.

**Tests.** All cases of `TestFailoverAtTheOnsetOfASlowLinkIsPrompt` failed without the fix, and `TestLapsingLeaseServesAfterAFailoverOverANewlySlowLink` without either of the two further changes.
With the finder's script, the slowest transfer of four clusters took 1.1 to 1.4 s.
