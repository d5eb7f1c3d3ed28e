# A silent client that reconnected for each retry never committed

**Found by** the model that fixed [the same fault on rotating nodes](silent-client-never-commits-on-rotating-nodes.md), as its remainder.

**Symptom.** A Node.js program blocked for 1.1 s after each put, opened a new connection for each retry, and passed no `Error.priority`. All 20 attempts aborted.

**Cause.** Only the priority or the connection told a node that the client had been silent.

**Wrong guess.** Such a retry was held to be indistinguishable from a new client. It has the same record key.

**Fix.** A node remembers that key for 5 minutes once it has reported such an abort. If a client's first transaction has it, the client counts as recently silent, and its writes take their locks at the commit.
A client that vanishes gets no report, and leaves no entry. The client's IP address was rejected without a trial, because all clients behind a proxy share it.

**Tests.** `TestSilentClientCommitsItsTransactRetryOnANewConnection` fails without the fix, and the last case of `TestSilentClientCommitsItsRetryOnAnotherNode` was an expected failure.
On three nodes, the program commits in its fourth attempt.

**Cost.** A new client whose first transaction has such a key does not pipeline its writes for 5 s. A node has 1,024 entries, and a collision costs one more attempt.
A retry that also changes its record key shares nothing with the earlier attempt, and counts as a new transaction.
