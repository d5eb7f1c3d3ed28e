# A node with packet loss kept its leases

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

One of three nodes lost 10% of its packets, beside 1,000 transfers/s. The median rose from 4 to about 180 ms, and the
p99 to about 2 s. The node kept its leases and logged nothing. A loss of 100% caused no lasting delay.

## Cause

A missing response was no sample. `ObserveRoundTrip` kept the lowest round trip of an interval, and the replies after a
retransmission arrive together, the last with a normal one.

## Fix

The [jitter](../../replication/jitter.md) of a node includes the longest round trip of each period, and the age of an
unanswered heartbeat. With the same loss from nftables, the node gave up its leases. The median was then 6 and 7 ms in two runs,
and the p99 29 and 72 ms, on cores that also ran other tests.

The router had the same mistake for [one slow link](degraded-links-are-not-detected.md).

## What remains

A second model measured lower rates at 200 transfers/s. At 2 and 3%, the node was never detected, and the p99 was 170 to 490 ms. At 4 and 5% it took
23 and 10 s, and at 5% the node recovered twice while the loss continued. A period of a link has about 16 packets, so at 3% only 39% of the periods
have a loss, and the median needs five of nine on both links. A statistic over 20 to 30 s would show it, but the peers must report the same one, or a
shared stall would outlast their reports. That was not built.

## Test

`TestNodeWithPacketLossGivesUpItsLeases`, which was an expected failure. Its case with few lost packets still is.
