# In TypeScript's call queue, unavailable ranges starved healthy ones

**Found by** a model that wrote none of the code, testing the clients' fixes. No release has the bug.

**Symptom.** Beside 600 reads/s of ranges without a majority, the same `Client`'s commits on healthy ranges waited in the queue.

**Cause.** Each blocked call held one of 256 slots for 1 s, so above 256 such calls/s the queue only grew.

**Fix.** A call also frees its slot once the event loop has been idle for 40 ms since its start. The queue exists to bound this
process's own backlog, and idle time shows that the call waits for the cluster instead.

**Test.** `call_queue.test.ts`.

**Cost and limits.** A process without any idle time still admits only 256 blocked calls/s.
