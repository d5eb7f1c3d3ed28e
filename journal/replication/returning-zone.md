# What a returning zone costs

## Problem

After the restart of 20 of 60 nodes at 50,000 transfers/s, the p99 stays far above its steady value for 8 s or more. The target is twice that value
throughout. **It is still missed.** [An earlier entry](restart-under-load.md) removed the largest allocations.

## Where the time goes

Each process logged its CPU time, page faults and event counts every 100 ms. All nodes share 32 cores, of which 27 are busy before the restart.

| From the restart | The 20 nodes | p99, ms |
|---|---|--:|
| Before | Down | 40 |
| 0 to 1 s | Start and read their logs: 6 to 10 cores. The cluster takes 650,000 page faults/s | 770 |
| 1 to 8 s | Apply their own logs and what they missed: 5 to 8 cores. They have no clients, and almost no leases | 970, falling to 200 |
| In another run, from 5.5 s | The first nodes take clients, and reject 3,500 requests | From 380 to 1,085 |

So most of the cost is CPU time that a real zone would spend on its own machines. A profile of the start is flat.

I expected a spike at each return of a lease. None showed: on 9 nodes the p99 of that half second was 19 ms, as before it, and on 60 nodes 85 ms against 121.
The pace of the leases was therefore left alone. The spikes came with the clients.

## Changes

| Change | Reason | Gain |
|---|---|---|
| Under load, the Go client moves back to its zone over 2.5 to 10 s | It preferred any usable node of its zone, so the first that was ready got the load of all | Not measured: in the later runs, no node took clients before the run ended |
| A node warms up after a pause or an isolation too, and its catch-up yields to other threads | Clients returned at once, and waited behind the missed entries | After a zone's pause of 5 s, the p99 of each second was 241, 90, 90, 67 and 82 ms. Before both changes it was 1,434, 481, 237, 151 and 118, but on a noisier host |

## Not kept

A replay pauses only after a pass that was preempted. As a bound, one run paused 30 ms after every pass, without the client's change. The p99 of its seconds
was 338, 108, 77, 73, 352, 276 and 144 ms, against 815, 848, 463, 391, 393, 348 and 250. That would also slow a node on a machine of its own, where it gains nothing, and
prolong the time with two copies.

518dbf4e lets a pause decay over the following passes instead, so that only shared cores cause it. On 9 nodes and four cores at 11,000/s, two alternating pairs gave:

| Version | p99 of the first four seconds, ms |
|---|---|
| Decaying pause | 502, 506, 190, 46; 330, 247, 156, 58 |
| Unchanged | 178, 190, 244, 217; 119, 94, 141, 121 |

In a third pair, other load saturated the cores before the fault. That shows no gain, so 1055f19a removes it. It has not run on 60 nodes, where it may do better.

A low priority for the start was not built. On a busy machine it would delay the node's vote without bound.
