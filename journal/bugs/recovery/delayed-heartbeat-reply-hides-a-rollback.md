# A delayed heartbeat reply hid a rollback

**Found by** simulation seed 2501212 at 4ea51b4. It was not run on real processes.

**Symptom.** Node 1 stopped. 1.1 s later, node 2 was cut off, and the volume of node 3 returned to its state of about 25 ms earlier. Nodes 1 and 3 elected a leader without two entries that node 2 had committed.
Node 3 had run for over 400 ms without node 1, so it should have waited for node 2.

**Cause.** A reply that node 1 had sent about 4 s before reached node 3 just ahead of the restored state. `HandleReply` counted a reply of any age as contact at its arrival, which erased the separation and
restarted the 400 ms. A reply that waited in the socket of a paused node did the same.

**Fix.** A reply proves contact only as of the time at which its heartbeat was sent. It ends a separation only within 400 ms of that, and silence counts from the next heartbeat's due time.
The third voter's replies still count at their arrival, so both estimates err toward a separation.

The other uses of an arrival time were read, and needed no change:

| Use | Effect of a delay |
|---|---|
| A lease | None: it already counts from the send time |
| A promise, the refusal of an abandonment, the repair delay | They last longer, which is the safe direction |
| A log report | None: it names the querying run, so it follows the restart and covers all that was decided before |
| A peer's wall clock | It looks slower, and only the slowest advances cluster time |
| Suspicion, lag and storage pressure | They steer routing and admission, and no answer depends on them |
| A quarantine notice | Its 5 s start later. The store that it names was set aside before it was sent |

**Cost.** A peer whose round trip exceeds 400 ms cannot vouch, so after a power loss its groups wait for both other voters. Such a link supports no lease either.
A node that resumes from a pause can be without contacts for one round trip.

**Tests.** `TestDelayedHeartbeatReplyLetsNoStoppedNodeVouchForARollback` read 100 instead of 110, with a delay in the network and with a pause.
`TestPeerIsAContactOnlyWithARoundTripBelowTheContactTimeout` failed too. The seed passes.
