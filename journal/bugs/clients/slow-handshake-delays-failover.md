# A slow handshake delayed a later failover

**Found by** a model that wrote none of the code, attacking e71e0561, which caused it.

**Symptom.** A connection opened at a round trip of 700 ms and stayed unused on a fast link. Its first request left a silent node after 1.0 s instead of 400 ms.

**Cause.** Only responses lowered the minimum round trip, which does not count as silence.

**Fix.** Before the first request, two consecutive pings lower it too. Later, a response or a heartbeat's answer could be mistaken for that of a ping.

**Test.** `TestTwoFastPingsOfAnUnusedConnectionLowerTheMinimumRoundTrip` fails without the fix, and `TestPingsAfterARequestKeepTheMinimumRoundTrip` without its condition. The finder's script fails over after 340 ms.

**Cost.** It adds no message. If the round trip of such a connection rises above 300 ms again, it counts as silent and reconnects, like one that opened on a fast link.

**Limit.** A connection that sent requests only during the delay keeps the higher minimum until its next response.
