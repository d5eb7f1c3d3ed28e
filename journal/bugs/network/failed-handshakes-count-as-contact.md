# Failed handshakes counted as contact

**Found by** a model that wrote none of the code, testing the client's fixes.

**Symptom.** With two of three nodes paused behind a round-robin load balancer, a commit with a 10 s timeout returned after 70 s, and `Close` waited for it.

**Cause.** [Any slow handshake with a received byte](starved-nodes-count-as-lost-contact.md) was a late response. Here the live node answered `GetCluster` at once, and the stream timed out on a paused one.

**Fix.** Only bytes that arrive over `SilenceTimeout` after the start of their handshake step are late.

**Tests.** `TestPromptResponseBeforeASilentStreamIsNotLate` failed before. `TestHandshakeThatTimesOutIsLateOnlyIfTheNodeSentBytes` had asserted the bug with one prompt byte, and now sends late ones.

**Cost.** A starved node that sends its first bytes in time and then nothing for 2 s proves no contact. The measurement on starved nodes was not repeated.
