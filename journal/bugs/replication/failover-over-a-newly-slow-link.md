# A failover took seconds over a link that had just become slow

**Found by** a model that wrote none of the code, testing network faults.

## Symptom

The round trip between two of three nodes rose to 200 ms, and the third was killed 4 s later. The slowest transfer took
1.2 to 10.6 s in seven runs, and 4.4 to 10.9 s with v0.2.0. On six nodes, a few commits were ambiguous.

## Cause

`extendToRoundTrip` used the least round trip of the last 5 to 10 s. Until the earlier samples expired, the delay between
the two replicas' campaigns (60 ms) was below the one-way delay, and the vote timeout (250 ms) hardly covered a round trip.

## Fix

It uses the least of the last five replies, so it follows a rise after about 250 ms. That covers the timeouts of lease
transfers and copy checks too. The other users of `GetLeastRoundTrip` estimate a distance, and keep the long period.

**Cost.** If five consecutive replies of every reachable voter take 100 ms or more because of queueing, a failover at that
moment staggers its campaigns by up to 500 ms instead of 60 ms. That was not measured under load.

## Tests

Without the fix, the get failed in all six cases of `TestFailoverOverANewlySlowLinkIsPrompt`. With it, it takes 0.8 to 1.2 s.
With the original script, the slowest transfer took 0.9 to 1.5 s in twelve runs, and no call failed.

A failover within 0.3 s of the change, before five replies are late, [needed another fix](failover-at-the-onset-of-a-slow-link.md).
