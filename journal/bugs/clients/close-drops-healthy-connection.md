# `Close` dropped a healthy connection and made a commit ambiguous

**Found by** a model that wrote none of the code, testing the client's fixes.

**Symptom.** A commit waited for a lock on a healthy node, behind a load balancer with one paused backend. After `Close`, it was ambiguous.

**Cause.** `Close` ended the connection. The dial for the outcome query waited 2.4 s for the paused backend, and contact is lost after 2 s.

**Fix.** `Close` interrupts the commits and keeps the connections until they have their outcomes.

**Test.** `TestCloseNeedsNoNewConnectionForAnOutcome` failed before.

**Cost.** Idle open transactions keep their locks until `Close` returns.

**Limit.** If the only connection fails by itself and the next dial reaches a silent backend, no node answers for 2 s, which is lost contact.
