# Saturated cores made commits ambiguous

**Found by** the `overload` scenario, whose runs of 8 s had up to 987 ambiguous commits, and again by a model that wrote none of the code,
with a slow node on shared cores. docs/reference/guarantees.md had waived the promise.

**Cause.** Four timers stood in for lost contact:

- A coordinator waited for its abort until 0.5 s past the deadline, or 1.5 s if the leaseholder sent other data.
- The rejection of a late request waited for the outcome only until that request's deadline.
- The client waited for the response until 2 s past the deadline, or 400 ms of a stall of all nodes.
- After the deadline, the client asked no other node. So even a single lost connection was ambiguous then.

**Fix.** Each wait ends on evidence. The coordinator's calls end when the router finds the group unavailable. The client asks for the outcome
until no node has answered a ping for 2 s, or nodes have reported an unavailable group for 2 s. An unanswered query on a live connection counts
as contact. For that, a recovery tells its callers whether a participant is unavailable or only late (`wire.Outcome.IsUndecidable`).
One minute past the deadline ends every wait, so that an unknown fault cannot block a caller for good.

**Measured** on three nodes with one core each and `parakv bench` on a fourth, one run each:

| Load | Ambiguous before | After | Failed before | After |
|---|---|---|---|---|
| 6,000/s, 5 s timeout, 4 busy loops on each of the four cores, one node paused for 300 of every 350 ms | 241 | 0 | 43,809 | 56,824 |
| 8,000/s, 1 s timeout, 30 busy loops on each node's core for 12 s | 2,427 | 0 | 93,968 | 99,856 |

In the second case, no transfer failed from the second after the loops ended, with either binary.

Both cases had no ambiguous commit again after [a related fix](busy-leaseholder-reported-as-unavailable.md). Nor had the second with busy loops on the
client's core too, or `chaos --scenario overload --duration 8s` on four cores, with and without four busy loops each. With the loops, that scenario failed its
throughput check: its peak of 407/s was below the rate of its recorded load, and almost no transfer with a 1 s timeout committed.

**Where contact ends.** With 100 busy loops per core, two runs had 721 and 17,654 ambiguous commits, against 42,452 before. In the second, whose causes were logged,
17,649 followed 2 s without a responsive connection to any node, and 5 followed reports of an unavailable group. Failures stopped within 4 s of the end of the loops.
[A later fix](../network/starved-nodes-count-as-lost-contact.md) covers that load.

**Tests.** `TestAbortThatQueuesPastItsDeadlineIsAmbiguousOnlyWithoutContact`, `TestOutcomeQueryReportsAnUnavailableParticipantBeforeItsTimeout`
and the client's `TestOverdueCommitIsAmbiguousOnlyWithoutContact`. The earlier forms of the first and the last asserted the timers.

**Costs.** A commit can return far later than its deadline: the p99.9 of the second case rose from 2.8 to 6.0 s. With a short timeout, a commit
that has really lost contact is ambiguous some seconds later than before. `Outcome` has one more byte in the peer protocol.

**Not fixable here.** A gRPC library ends a unary call at its deadline, whatever the node sends later.
