# A rollback to v0.1.1 directly after an abandonment ended no feed

**Found by** a model that wrote none of the code, testing the operator's tools of v0.2.0.

**Symptom.** At cluster version 1, both remaining nodes were restarted with v0.1.1 within half a second of `node abandon`. The feed and the backup continued, and the standby had lost commits together with later ones.

**Cause.** v0.1.1 ends earlier positions only through what the directory's record changes. The command returned once each node had stored the abandonment, and the record followed.

**Fix.** At version 1, each node responds only once its directory has the record. The system group may wait for another node that is down, so that wait ends after 10 s, and the command then says not to roll back yet.

**Rejected.** A marker at which v0.1.1 exits until the record exists would also cover an operator who rolls back despite that message, or while the command runs. It needs a stored format version that is lowered again, which no other marker is.

**Test.** `TestAbandonmentAtTheInitialVersionReturnsOnceItIsRecorded` failed in 3 of 3 runs without it. The finder's script passes in 4 of 4, and in 1 of 2 before.

**Cost.** The command takes longer at version 1, by up to 10 s.

## A position that is a time

A model that wrote none of the code showed that the fix covered only issued timestamps. v0.1.1 refuses a time by the store's change horizon, which became durable only with the next checkpoint.
Each node now also stores and flushes that horizon before it responds. `TestPersistedAbandonmentTimeIsTheChangeHorizonAfterACrash` fails without that step.
