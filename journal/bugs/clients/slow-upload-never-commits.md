# A slow upload never committed

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** At 1 MB/s and with 45 s each, a batch of 11 MiB and a transaction of 6 MiB were uploaded again and again, and failed.

**Causes.** One attempt of a batch had a constant 10 s. A node counts the transfer of a step as idle time, because it sees a step only once that is complete.

**Fix.** A batch above 64 KiB gets 10 s more per MiB. After an attempt that ends within 5 s of that deadline or later, the next gets the call's whole remaining time.
The Go client enforces `IdleTimeout` itself (`client/idle_timeout.go`), and gives the node the maximum. That also covers the download of large rows.
Heartbeats still release the locks of a client that vanishes.

**Rejected without a trial.** The whole timeout for each first attempt would delay a cancellation without contact by up to 5 minutes.
A node cannot tell whose step is arriving, so an exemption there would keep every forgotten transaction of a busy stream open.

**Wrong guess.** The first tests used `synctest`, and crashed others: `callPool` carries channels out of a bubble.

**Tests.** `TestAttemptTimeoutOfALargeBatchCoversItsUpload` and `TestUploadOfAStepIsNotIdleTime` fail without the fix. `TestIdleTimeout*` cover the timer.
The finder's script commits each in one attempt, in 12.1 and 6.6 s.

**Cost.** A large batch that is cancelled without contact is ambiguous later, at its longer deadline. Each interactive transaction has a timer.
A silent Go client's transaction without locks stays open until its deadline, 30 s by default instead of 5 s, and can delay a drain for that long.

**Not covered.** Behind a proxy, the node [keeps the timeout again](rollback-never-reaches-its-node-behind-a-balancer.md) for most first attempts.
A program on generated stubs has to allow for its transfers in `idle_timeout_microseconds`.
