# A wrong copy became a leaseholder

**Found by** a model that wrote none of the code, reading what had checked [the copy that omitted rows](../storage/copy-omits-rows-beside-large-values.md).

**Symptom.** Nothing had. The importer dropped a row outside its section silently, and a replica served as soon as its streams had ended.

**Cause.** The receiver trusted the sender's code for the completeness of a stream.

**Fix.** The importer refuses rows that are out of order or out of bounds. A replica then keeps its row gaps until it has [compared its rows with a voter](../../replication/checking-a-copy.md).

**Tests.** `TestCopyGetsTheRowsThatItsSenderOmits`, `TestNewReplicaGetsTheRowsThatItsSenderOmits`, `TestCopyWithAWrongValueServesOnlyAfterItsRepair` and
`TestCopyRefusesRowsThatAreOutOfOrderOrOutOfBounds` failed before. The original script passed with three nodes of v0.1.1 and a fixed receiver, which refused three of their streams in three attempts.

`TestMoveOfTheFormerGroupKeepsTheRowsOfAMisroutedRange` held all messages of verification in order to delay the repair of a route. A move now needs some of them, so it holds only the requests for routes.
