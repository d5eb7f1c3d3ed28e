# An open transaction kept every answered step

**Found by** a model that wrote none of the code, testing roles and input limits.

**Symptom.** A node grew by about 670 bytes for each empty step of one transaction, without a limit.

**Cause.** The transaction kept each step's request until its end, and the budget counted only operations and read keys. The same
held for repeated reads of one key, and for unknown fields in a request. Finished calls also kept the rows of up to 16 reads.

**Fix.** A step counts with its whole encoded size until it is answered, and then leaves nothing but what the transaction's limits
bound. Read keys, spans and the ID are copied. So are operations, unless they are most of their request. Finished calls are dropped after each read.

**Test.** `TestOpenTransactionDoesNotRetainItsAnsweredRequests` watches the requests through weak pointers, and failed for all five
kinds of step before the fix. The finder's script exits 0.

**Cost.** Those copies, in interactive transactions only.
