# In TypeScript, calls to unavailable ranges starved the others

**Found by** a model that wrote none of the code, testing the clients' fixes.

**Symptom.** Beside 600 reads/s of ranges without a majority, 1,126 of the same `Client`'s 2,500 commits on healthy ranges failed,
and others took 9 s. With the client of v0.1.1, which has no queue, 226 failed.

**Cause.** Each blocked call held one of 256 slots for 1 s, so above 256 such calls/s the queue only grew. Their retries, about
ten per call and second, also saturated the event loop.

**Fix.** A call frees its slot once the event loop has been idle for 40 ms since its start, because it then waits for the cluster.
That alone changed nothing: the retries left no idle time. So from the second retry after unavailability, the backoff grows with
the number of calls that are in it (`backoff.ts`). With both, all 2,500 committed, within 1.2 s.

**Test.** `call_queue.test.ts` and `backoff.test.ts`.

**Cost and limits.** After an outage, each of N waiting calls resumes within 4 N ms, or 1 s before its deadline, instead of within
200 ms.
