# A slow name server kept nodes apart

## Problem

With the first of two name servers down, each lookup succeeds after the resolver's timeout of 5 s. Every dial included its
lookup in a shorter timeout and cancelled it, so no attempt ever got an answer. A restarted node never reached its peers,
and after a second restart no group had a majority. `parakv get` failed on a healthy cluster.

## Options

| Option | Result |
|---|---|
| Longer dial timeouts | Not built. They would have to exceed a limit that `resolv.conf` sets, and would slow the failover from a host that drops packets |
| Look up before each dial, without a cache | Not built. Each reconnection would take 5 s, and none would succeed while all name servers are down |
| A cache with a lifetime | Not built. Go's resolver reports no TTL, and a moved node would be dialed at its old address for that long |
| **Look up at each dial in the background, wait 50 ms for it, then use the last good answer** | Chosen. A healthy name server gives current answers, and a slow one costs one wait per name and process |

The background lookup alone suffices for callers that retry, such as the peer transport. It does not for a command that
makes one call with a timeout of 2 s, nor for the probe of 250 ms with which a restarting node looks for a copy of itself.
Those timeouts now start after the first lookup (`Pool.StartTimeout`). Only the first lookup is awaited, so a name that
never resolves does not delay every later status call.

An answer is also kept after "no such host". The peer handshake checks the cluster and the node, so a stale address cannot pass for another node.

## Cost

Addresses that are IP literals skip all of this. Nothing on a request's path changed.
