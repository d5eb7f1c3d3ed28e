# A node with another peer protocol was admitted

**Found by** a model that wrote none of the code, testing the operator's tools.

## Symptom

A node of dec039d joined a cluster with peer protocol 5 and got a node ID, although it could exchange no frame. `status` reported a healthy cluster.

## Cause

Only the peer handshake compared versions. Joins and `init` use gRPC.

## Fix

Each member describes itself with its version. A join checks it on both sides, because a released node admits anybody, and so do both sides of `init`.

## Test

`TestNodeWithAnotherPeerProtocolIsRejected` covers the four directions. The finder's script exits with 0.

## Cost

One field in `Member`, and one more probe per attempt to join.
