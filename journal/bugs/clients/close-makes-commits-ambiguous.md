# `Close` made commits ambiguous

**Found by** a model that read the client, as a lead.

**Symptom.** A commit that needed over 2 s after `Close`, as behind a lock, was ambiguous on a healthy cluster.

**Cause.** `Close` ended the connections, and with them the outcome queries.

**Fix.** After 2 s it ends only the current connections, which rolls back open transactions. Each commit then asks for its outcome on a new one, and `Close` waits for that.
A [later fix](close-drops-healthy-connection.md) keeps the connections.

**Test.** `TestCloseResolvesACommitThatHasNoResponse` failed before. A case of `TestUnresolvedCommitIsAmbiguousAndNeverRepeated` had asserted the bug, and now closes during an outage.

**Cost.** Without contact, `Close` takes about 4 s instead of 2 s, and up to a minute if a group is silent.
