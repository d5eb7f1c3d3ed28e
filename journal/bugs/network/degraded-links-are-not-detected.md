# Packet loss and one slow link are not detected

**Found by** a model that wrote none of the code, testing the limits of load and faults.

Both bugs are open, and no fix has been tried.

## Symptom

- One of three nodes loses 10% of its packets, beside 1,000 transfers/s. The median rises from 4 to about 180 ms, and the
  p99 to about 2 s. The node keeps its leases, and `status` reports `healthy`. A loss of 100% causes no lasting delay.
- The link between two of three nodes drops to 4 Mbit/s, beside 2,000 transfers/s. About 3,000 of 60,000 fail. With that
  link cut, none fails.

## Cause

A missing response is no sample. `ObserveRoundTrip` keeps the lowest round trip of an interval, and the replies after a
retransmission arrive together, the last with a normal one. `measureLinkLag` takes the lower of the two zones, so one link
never makes a node slow. The router uses a relay only for a suspected leaseholder, and heartbeats have their own
connection, which passes the queue of the data.

## Proposed fix

Measure the age of the oldest unanswered request: per zone for a node's lag, and per peer in the router. A slow link must
not set `peer.suspected`, which any heartbeat reply clears and which counts toward isolation.

## Test

`TestNodeWithPacketLossGivesUpItsLeases` and `TestCoordinatorUsesARelayInsteadOfASlowLink` are expected failures. Each also
requires that the same load passes with the link cut.
