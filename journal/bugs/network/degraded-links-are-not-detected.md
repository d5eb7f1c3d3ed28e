# One slow link is not detected

**Found by** a model that wrote none of the code, testing the limits of load and faults.

The bug is open, and no fix has been tried.

## Symptom

The link between two of three nodes drops to 4 Mbit/s, beside 2,000 transfers/s. About 3,000 of 60,000 fail. With that
link cut, none fails.

## Cause

`measureLinkLag` takes the lower of the two zones, so one link never makes a node slow. The router uses a relay only for a
suspected leaseholder, and heartbeats have their own connection, which passes the queue of the data.

## Proposed fix

Measure the age of the oldest unanswered request per peer in the router. A slow link must not set `peer.suspected`, which
any heartbeat reply clears and which counts toward isolation.

## Test

`TestCoordinatorUsesARelayInsteadOfASlowLink` is an expected failure. It also requires that the same load passes with the
link cut.
