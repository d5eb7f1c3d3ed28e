# A test of reservations failed after a lease move

**Found by** a full test run on a busy machine.

**Symptom.** `TestSilentClientLosesItsReservationsAndCanTakeThemAgain/scan` failed after 0.25 s, before any silence could be detected, with "step 2 did not reserve the key". 96 further runs passed.

**Cause.** The test assumed that only silence ends a reservation. A lease move or a slow or suspected coordinator does too, and the coordinator does not reserve a span again that it takes for reserved. The commit validates the scan either way.
An injected lease move gives the same message. The failed run left no log that shows which of these it had.

**Fix.** The case is repeated only if an election, a suspicion or a slow node was counted meanwhile. Any other lost reservation fails it, and one whole attempt must pass.

**Review.** A model that did not write the change read it, and found it as strict. It added the slow coordinator to the causes, and noted that an unrelated election could excuse a rare bug.

**Second failure.** A later review saw all ten attempts fail within 2.8 s, under the race detector on two busy cores. A node can stay slow for longer, so each attempt now has the next node as its coordinator.
With one arbitrary node forced to be slow, 2 of 8 runs failed in that way before, and none of 8 after.

**Cost.** None in the product.
