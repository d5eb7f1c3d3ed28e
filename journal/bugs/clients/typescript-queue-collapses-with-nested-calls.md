# TypeScript's call queue collapsed with calls inside callbacks

**Found by** a model that wrote none of the code, testing the clients' fixes. No release has the bug.

**Symptom.** At 400 transactions/s whose callbacks read through the `Client`, one stall of 1 s stopped all commits until the load
ended.

**Cause.** A transaction held its slot during its callback, whose read waited at the end of the same queue. The expiry of a slot
after 1 s prevented a deadlock, but admitted only 256 calls/s.

**Fix.** A slot never waits for a caller's code. A transaction takes one only for its first request, and the balances of a
resolved commit are read without one. The queue is ordered by deadline, so a transaction whose callback has waited goes first.
`AsyncLocalStorage` could exempt nested calls instead, but callbacks that await other work would still hold slots.

**Test.** `call_queue.test.ts`.
