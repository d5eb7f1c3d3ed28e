# TypeScript's shared backoff outlasted an outage

**Found by** a model that wrote none of the code, testing the fixes of the clients. No release has it.

**Symptom.** Of 20,000 commits that began in an outage of 10 s, thousands slept until a second before their timeout of 30 s, retried at once and failed. With a timeout of 1 s, calls failed long before it.

**Cause.** The [shared backoff](typescript-queue-lets-unavailable-ranges-starve-others.md) gives each waiting call 4 ms, and nothing ended those waits after the outage. A call whose turn was past its deadline failed at once.

**Fix.** Each call that succeeds after unavailability wakes two others, so the retries grow exponentially, but only while they succeed. A call waits for that until its deadline. All 20,000 commits then succeeded.

**Test.** "one recovery resumes all unavailable calls", in `backoff.test.ts`.
