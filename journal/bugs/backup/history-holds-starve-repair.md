# Changes of a history hold starved repair and placement

**Found by** a model that wrote none of the code, by reading. The simulation reproduced it.

**Symptom.** While a client with the reader role renewed a hold in a loop, no dead node's replica was rebuilt and no decommission advanced.

**Cause.** A proposal succeeds only on the latest directory version. Each renewal made a new one, and the leaseholder was always waiting for its flush.

**Fix.** Once a proposal of its own node fails within 1 s of a change of a hold, the leaseholder ignores such changes until the proposal's next attempt has succeeded, or for 1 s more.

**Rejected.** A rate limit on holds would slow a script of many small exports. A proposal cannot move to a later version, because its replica and handover IDs contain it.

**Test.** Both cases of `TestDecommissionFinishesBesideContinuousRenewalsOfAHistoryHold` fail without the fix.

**Cost.** A change of a hold that competes with placement is repeated after 1 s. Joins and commands through other nodes get no priority.
