# A planned lease move lost the predecessor's vote beside a stopped voter

**Found by** a model that wrote none of the code, testing [planned lease moves](../../replication/planned-lease-moves.md). No release has the bug.

**Symptom.** With one voter down and syncs of 10 ms, 23 of 172 moves of lightly loaded groups returned to their source, and the slowest commit took 214 ms.
v0.1.2 had 0 of 193, and 27 ms.

**Cause.** The predecessor defers the target's vote request until it has applied its last entries. It kept the request in the state of its leadership.
The target, already a candidate, responds to a heartbeat or an empty append with the next term. That ends the leadership, which discarded the request.
A candidate does not repeat it, so without the third voter nobody was elected until the predecessor campaigned. The tests of moves had all three voters running.

**Fix.** The replica keeps the request, and handles it in its next flush once it has no entry left to respond to, which includes the end of the leadership.
That still equals a delayed message. The other deferred message, a pre-vote request, is already kept by the replica.

**Test.** `TestSuccessorGetsTheDeferredVoteOfAPredecessorThatHasSteppedDown` ends with the lease at the predecessor without the fix.
On processes, 26 of 170 moves returned before the fix, and 0 of 193 after it. The slowest commit took 243 and 77 ms, one run each on busy cores.
