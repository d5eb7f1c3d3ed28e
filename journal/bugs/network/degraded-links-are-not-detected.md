# One slow link failed transfers that a cut link served

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

The link between two of three nodes dropped to 4 Mbit/s, beside 2,000 transfers/s. Of 60,000 transfers, 3,196 failed and
4,327 more took over a second. With that link cut, none failed.

## Cause

One link never makes a node slow, because its far end may be at fault. The router used a relay only for a suspected
leaseholder, and heartbeats have their own connection, which passes the queue of the data.

## Fix

When a small Prepare is overdue, the router sends one probe to the leaseholder and one through each follower, on the
connections of the data (`router/slow_link.go`). If the direct one takes far longer, the group's calls use the relay until
a later comparison. With the same limit, no transfer failed or took a second.

Two options were rejected by reasoning. The age of the oldest request alone does not tell a slow link from a busy
leaseholder, for which a relay only adds work. Suspecting the peer would end with its next heartbeat, and count toward isolation.

## Cost and limits

- A group with an overdue Prepare gets up to three probes per second from each loop. A relayed call has two more hops, and no direct acknowledgement.
- If the link is fast while unused, each return to it delays some transfers by about 400 ms. The time between returns doubles up to 64 s.
- Only writes started a comparison, until [a later fix](relay-choice-is-not-kept-current.md). The leader's appends to the follower behind the link, and its pushes to that coordinator, still queue there.

## Test

`TestCoordinatorUsesARelayInsteadOfASlowLink`, which was an expected failure. `TestCoordinatorLeavesItsRelayOnceTheLinkIsFastAgain`
and `TestLateResponsesOfALeaseholderSelectNoRelay` cover the return and a busy leaseholder.
