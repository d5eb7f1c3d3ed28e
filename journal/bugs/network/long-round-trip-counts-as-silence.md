# A long round trip counted as a silent node

**Found by** a model that wrote none of the code, testing the commands.

**Symptom.** With a round trip of 460 ms to a healthy cluster, `get` failed, and `put` was ambiguous after 72 s.

**Cause.** The Go client closed a connection 300 ms after its ping, before any answer could arrive. The commands cannot raise `SilenceTimeout`.

**Fix.** The wait for a ping starts after the connection's minimum round trip: that of the handshake's two pings and of all responses.
The current estimate cannot serve, because any frame ends a ping's sample, and a slow node raises it.

**Test.** `TestRoundTripAboveSilenceTimeoutIsNotSilence` fails without the fix. The finder's commands succeed in 2.3 s each.

**Cost.** A failover takes one round trip longer, rounded down to 25 ms. After a slow handshake, that is too long until the first response.

**Not covered.** Each step of a handshake still has 2.4 s. A client that is too distant for that does not connect, and sends no commit.
