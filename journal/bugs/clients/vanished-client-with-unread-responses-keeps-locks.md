# A vanished client with unread responses kept its locks

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A client held a lock, fetched 40 MiB and lost its network. Another writer waited 4.4 s instead of 0.8 s.

**Cause.** Above 16 MiB of unsent responses the node stops reading a stream. One old ping in the socket then counted as a heartbeat at every check.

**Fix.** While the responses are the reason for the pause, only arriving input or departing output shows a live client (`showsLiveClient`), on both kinds of stream.
The finder's script then waits 0.81 s.

**Test.** `TestUnreadInputKeepsNoTransactionOfASilentClientOpen`. Its first version passed without the fix: the stalled direct stream failed after two minutes, which
released the lock, and gRPC's receiver does not pause at a ping. It sends requests instead, and requires an intact stream.
