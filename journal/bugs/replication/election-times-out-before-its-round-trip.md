# An election timed out before its round trip

**Found by** a model that ran `TestFreshReadOutlastsTheLeaseLapsesOfTheLastTwoVoters` with `-seed 8`.

**How it showed.** The last two voters of a group had a round trip of 340 ms. After a lease transfer between them, the group had no leader for over 5 s.

**Cause.** A candidate and a voter waited 250 to 375 ms for the result, and a leader 300 ms for its transfer. The target gave up just before its vote arrived. Both replicas then
campaigned within one delay of each other, and split the vote three times.

**Fix.** These timeouts are at least one and a half of the least recent round trip to the nearest reachable voter, up to 500 ms. They are unchanged below a round trip of 167 ms.

**Test.** `TestLastTwoVotersCompleteALeaseTransferOnASlowLink` failed before the fix, with a transfer of 1.5 s. The original test passes with seeds 1 to 12, except for seed 5 at 365 ms, which has
[another cause](retries-arrive-while-the-lease-has-lapsed.md).

**Cost.** On such links, a failed election is repeated up to 375 ms later.

**Failovers.** A model that tested this fix showed that a failover at a round trip of 200 to 300 ms still took up to 13 s. The survivors campaigned 60 ms apart, so each voted for itself.
That delay now grows in the same way, from a round trip of 100 ms. `TestFailoverOnSlowLinksTakesOneElection` failed before at 200 and 300 ms.
