# A delayed heartbeat reply hid a rollback

Found by seed 2501212 at 4ea51b4. **It is open, and no fix was tried.** It was not run on real processes or on dec039d.

**Symptom.** Node 1 stopped. 1.1 s later, node 2 was cut off, and the volume of node 3 returned to its state of about 25 ms earlier. Nodes 1 and 3 elected a leader without two entries that node 2 had committed.
Node 3 had run for over 400 ms without node 1, so it should have waited for node 2.

**Cause.** A reply that node 1 had sent about 4 s before reached node 3 just ahead of the restored state. `HandleReply` calls `addContact` for a reply of any age, which erased the separation.

**Possible fix.** Count a contact from the time at which the answered heartbeat was sent. `awaitingResponseSince` also starts again at a late reply. A link whose round trip exceeds the timeout needs a decision.

**Test.** `TestDelayedHeartbeatReplyLetsNoStoppedNodeVouchForARollback` loses an acknowledged commit with the reply, and none without it.
