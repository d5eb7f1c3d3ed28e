# Retired nodes were dialed forever, and made a shared stall look like isolation

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

After one disk replacement per zone, a stall of all nodes for 300 ms failed open transactions with `lost contact`, in 4 of
5 stalls. Each node also dialed each retired node's address ten times per second.

## Cause

A failed dial extends the watch of a peer, whose next heartbeat causes the next dial. With a suspected peer in each other
zone, the probe of isolation never ended. A node then counted as isolated after 250 ms without a reply, which its own stall
supplied, and it closed its client streams. Two dead nodes that have not retired had the same effect.

## Fix

A retired and suspected peer that shares no replica gets no heartbeats. It stays suspected, because routers take an
unwatched peer for healthy. Retired peers do not count toward isolation. The probe's time starts again while a peer
responds, and excludes the node's own stalls.

## Cost

An isolated node that also stalls detects its isolation later by the length of the stall.

## Test

Before the fix, `TestRetiredNodeGetsNoHeartbeatsAndStaysSuspected` counted 80 dials, and
`TestStallBesideADeadNodeInEachOtherZoneIsNoIsolation` found the node isolated.
