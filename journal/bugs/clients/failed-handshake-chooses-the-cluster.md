# A failed handshake chose the client's cluster

**Found by** a full test run on a busy machine, in which `TestNodeOfAnotherClusterIsRejected` failed.

**Symptom.** One endpoint led to a node of another cluster that refused streams. If it answered first, `Connect` rejected the working endpoint and timed out.

**Cause.** [An earlier fix](connect-fails-through-an-isolated-endpoint.md) took the cluster ID from a failed handshake, along with the addresses.

**Fix.** The first connection fixes the cluster ID, before `Connect` returns or any request is sent. That has no cost.

**Test.** `TestFailedHandshakeDoesNotChooseTheCluster` failed before.
