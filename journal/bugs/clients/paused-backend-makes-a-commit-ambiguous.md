# A paused backend made a commit ambiguous

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A load balancer gave the Go client's next connection to the node that had just paused. A commit with a timeout of 2 s was ambiguous, and the next succeeded after 2.85 s.

**Cause.** The client ran one handshake at a time, whose timeout of 2.4 s exceeds the contact timeout.

**Fix.** While no node responds, or a replacement is needed, a further dial starts after each `SilenceTimeout`, and the first connection wins.
None starts within 10 s of a late response, which indicates nodes without CPU time.

**Test.** `TestDialOfAnEndpointDoesNotWaitForTheTimeoutOfAPausedBackend` failed before. The finder's script commits after 0.8 s.

**Cost.** In a silent outage, 2.5 dials per second and endpoint instead of about 0.4. A balancer that chooses a paused node in every dial for 2 s still ends the contact.
