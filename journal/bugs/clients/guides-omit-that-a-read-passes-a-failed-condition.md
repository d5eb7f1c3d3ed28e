# The Python and TypeScript guides let a duplicate look declined

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A callback used `put_if_absent` for its idempotency key, read a hold, and raised its own error if that was gone. 53 and 66 of 400 repeated requests were reported as declined, although the first had moved the money.

**Cause.** Conditions are pipelined in all three clients. Only the Go guide said so; the other two said that the next read reports the failure.

**Fix.** Both guides now give the Go guide's rule: read the idempotency key first. With that, the finder's control reports 400 of 400 duplicates. The clients are unchanged, so no test is new.

**Rejected.** A read that waits for every earlier condition costs each such transaction a round trip to the leaseholders.
