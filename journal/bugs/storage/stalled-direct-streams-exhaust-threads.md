# Each stalled direct stream occupied a thread

**Found by** a model that wrote none of the code, testing roles and input limits.

**Symptom.** 600 clients that did not read their responses took a node to 609 threads. Under a task limit, it aborted.

**Cause.** A write to a full socket waited in `poll`. Writes to peers did the same.

**Fix.** The writer registers its interest with the socket's event loop, and waits on a channel. The runtime's own poller
would have needed a second descriptor for each stalled connection, beyond the connection limit's share.

**Test.** `TestBlockedWritesOccupyNoThreads` failed before the fix. The finder's script exits 0.

**Cost.** A blocked write resumes only at the loop's next check for events.
