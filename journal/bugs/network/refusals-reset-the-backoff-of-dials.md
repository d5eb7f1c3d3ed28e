# Refusals reset the backoff of a client's dials

**Found by** a model that counted 250 dials of a Go client in 12 s against nodes that refused its requests. That script was not rerun.

**Cause.** Each `UNAVAILABLE` response [starts a replacement](../clients/client-behind-load-balancer-stays-on-minority-side.md) if no other node is usable.
One check without a new refusal reset the backoff. Checks are at most 50 ms apart and retries up to 200 ms, so nearly every refusal caused a dial.
The dial also outlived the connection that it was to replace, so a handshake with a silent backend delayed the reconnection by up to 4.8 s.

**Fix.** The backoff starts again only after 2 s without a dial, and the failure of a connection cancels the dial of its replacement.

**Tests.** `TestIntermittentRefusalsDoNotResetTheBackoffOfDials` failed with 42 dials in 6 s, against a limit of 25.
`TestPendingReplacementDoesNotDelayAReconnection` timed out.

**Cost.** A drain within 2 s of a long outage is noticed up to 1 s later.
