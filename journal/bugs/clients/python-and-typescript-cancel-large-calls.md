# Python and TypeScript canceled their own large calls on a slow link

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** At 20 Mbit/s, a batch of 4 MB never committed, and the Python feed never passed it.

**Cause.** The probe waited behind the transfer and missed its 750 ms, so the pool canceled the endpoint's calls, in every
attempt.

**Fix.** Each call has its own limit of silence (`CallLimits`). It doubles with each cancellation, includes 10 s per MiB of the
request up to half of the remaining time, and is four times as long while the same node responds on another connection. Counting
the bytes of the socket was rejected on paper: the node sends nothing while it receives the first MiB of an upload.

**Test.** `TestClientsFinishLargeCallsOnASlowLink`.

**Cost and limits.** A large commit leaves a paused node only after up to half of its timeout.
