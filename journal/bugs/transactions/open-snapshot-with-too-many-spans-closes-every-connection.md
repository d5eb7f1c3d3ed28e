# `OpenSnapshot` with too many spans closed every connection

Found by a model that wrote none of the code, testing the clients.

**Symptom.** With 263,000 spans, the call failed at its deadline, and unrelated transactions of its `DB` were rolled back.

**Cause.** It was the only call that did not check its element count. The node ended the stream, and the client retried on the next node. It also ignored `protocol_error`, so the cause was lost.

**Fix.** The call checks `span_count`, and a connection's failure includes the node's `protocol_error`.

**Test.** `TestSnapshotWithTooManySpansIsRejectedWithoutARequest` failed before. The finder's script passes. The fix has no cost.
