# A leader delayed its acknowledgements for a follower behind a slow link

**Found by** a model that wrote none of the code, testing the [choice of relays](relay-choice-is-not-kept-current.md).

## Symptom

With two nodes per zone, the link between a1 and b1 took 1 s each way, and the client was in zone a. The p90 of transfers was 9 ms for 10 s, and then
1,003 ms, as in v0.1.2. With 200 ms it was 204 ms, with the link cut 11 ms, and with three nodes 12 ms. Gets stayed fast, and no answer was wrong.

## Cause

`acknowledgeCommittedEntries` extends the wait for a follower by the excess of its least round trip, so that a distant follower is not late for its own zone.
Once the samples from before the fault have expired, a1 is never late for the leader b1. It stays the delegate of zone a, and the leader withholds
its own acknowledgement from the coordinator a2. The link between a2 and b1 is fast, so the router selects no relay.

## Fix

The extension is limited by the leader's round trip to the nearest recent caller in the follower's zone. A leader whose followers differ by 5 ms or more
watches its callers, because only heartbeats measure a round trip. That costs it two heartbeats per second and busy coordinator.

A trial without any extension failed `TestDistantFollowerIsNotLateForItsOwnZone`. So did the first version of the fix, which used a round trip from before
the zone became distant: a node that nobody watches keeps its last one, and `movingMinimum` kept old samples for an epoch after a pause. Both now expire.

## Test

`TestLeaderDoesNotWaitForAFollowerBehindASlowLink` was the expected failure. All its 400 transfers were late after the samples had expired.
