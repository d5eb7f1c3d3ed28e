# Ambiguity at the deadline

**Problem.** At three times the peak with 1 s timeouts and no fault, 39 to 2,619 commits per run were ambiguous. Earlier rounds had
tuned reserves and limits, which made that rarer. The cause had never been traced.

**Why the checks missed part of it.** The benchmark counted no outcome of its warm-up, which is the onset of the overload. One run
with `ambiguous_count=0` had 89 ambiguous commits there. The scenario now counts them.

## Trace

A temporary patch made the node attach its times to each response, and the client print them when the response to an ambiguous commit
arrived. Three nodes and the generator shared 8 cores. Times are milliseconds from the context's deadline, for typical commits.

| Kind | Queued | Framed | Node read | Started | Responded | Client gave up | Client read |
|---|--:|--:|--:|--:|--:|--:|--:|
| Late node, 89 in one run | -998 | -998 | -956 | -605 | 85 | 11 | 98 |
| Late client, 5 in two runs | -999 | -998 | -981 | -842 | -209 | 28 | 64 |

Every sampled commit had timed out and was aborted. None had waited in the client's queue, and none over 120 ms in a socket. So withdrawing
unwritten requests, or credits from the node, would have removed none of them.

- **Late node.** The abort is a replicated command, and waited over 400 ms in the same queues as the Prepares.
- **Late client.** The response was in the socket for 270 ms. The receiver is one goroutine among 49,000, and a collection of their stacks took
  up to 500 ms. Timers still fired, so the eight turns of 1 ms that a caller gave the receiver passed in 30 ms.

## Decision

No reserve is sufficient, because neither delay has a bound. Either a call returns at its deadline, or it is ambiguous only after lost contact.
The second is the promise, so a sent commit may now return late. Each wait ends on evidence from the other side:

| Wait | Ends when |
|---|---|
| The client for its node (b77e0ee) | A frame's cluster time is 2 s past the deadline, which proves that all earlier responses were consumed; or the node is silent |
| The silence detector (b77e0ee) | 16 ticks have passed in which the ping was written and the socket had no unread byte |
| The coordinator for the record (abfd801) | The leaseholder has sent only heartbeats for 0.5 s, or 1.5 s have passed |

| Rejected option | Reason |
|---|---|
| A fixed wait in the client's time | A starved process uses it up without running its receiver |
| Outcome queries after the deadline | Every commit to a group without a majority would return late by the whole allowance |
| A longer wait in the coordinator, without a condition | The client would lose the time in which it asks other nodes, when only this node's link is broken |
| `IsQuiet` as that condition | It covers one heartbeat interval, which a saturated leaseholder exceeds |

On 32 idle cores, `chaos --scenario overload --duration 5s` had 29, 57 and 0 ambiguous commits before the client's change, and 0, 0 and 0 with it.
That build also had a smaller least window and no backlog limit. 163 overloads of 5 s on virtual machines of 8 cores had none.

## The backlog limit stays

With ambiguity gone, `client/backlog_limit.go` seemed redundant, and on those machines its removal cost nothing measurable. On 2 to 4 starved cores
with TLS, the second after the warm-up committed 0 to 83% of the peak without it (one run had 166% of a stalled peak), and 32 to 86% with it. Two of those 15 runs without
it also had about 50 `AMBIGUOUS` responses from coordinators, which led to abfd801.

## A pause of all nodes

The client used to close every silent connection, and then resolved and repeated each outstanding commit. It now keeps them for up to 3 s while all
other connected nodes are silent too. Three nodes on 8 shared cores at 15,000/s, paused for 1 s: the slowest transfer took 1,696, 1,712 and 2,327 ms
before, and 1,417, 1,237 and 2,425 ms after. The last pair ran while the machine was busier.

## A node that replaces itself

Simulation seed 405888 had two ambiguous commits without a fault in the preceding 2 s. A node that had lost its rows kept serving as a
coordinator, and exited as soon as its groups approved, with both commits in flight. Such an exit usually comes within the 2 s after a fault in
which the simulation excuses ambiguity. Here a drain delayed the approval. A decommission and a shutdown, the other planned exits, already drained.

| Option | Result |
|---|---|
| Excuse every commit that overlaps the exit | Rejected: the exit is planned, so the node can respond first |
| A log-only node coordinates nothing | Rejected by reasoning: it may wait for hours, as the only node of its zone |
| Reject new requests while the approval holds, and exit once none is pending, or after 10 s | Chosen |

The simulated client also counted a request to a process that had already exited as ambiguous with contact. That is now lost contact. A request that
the node had received is still not excused, so the seed fails without the drain.

## The reserve for an abort on slow disks

With syncs of 13 to 80 ms, a definite response came up to 25 ms after its timeout for 5 of 30 seeds. An abort waits for the sync in progress and
for its own, up to 160 ms. The reserve was four times the median of nine lag samples, but an idle log repeats its last sync in each sample. That
median of two or three syncs gave reserves from 69 to 154 ms within one run.

| Reserve | Late seeds |
|---|---|
| Four medians | 5 of 30 |
| Its maximum over 5 to 10 s, at most twice the current value | 3 of 100 |
| The maximum of that and of two local lags, at most three times the current value | 0 of 100. Chosen |

Without the limit, one stall of 0.5 s would reject every commit with a timeout of 1 s for the next 10 s. The reserve is still an estimate.

## Still open

- **At 4f25d4b, runs of 8 s on 32 idle cores had 987, 416 and 201 ambiguous commits.** Coordinators gave 933, 301 and 71 `AMBIGUOUS` responses, and 14,000 to 25,000
  commits timed out, so some aborts outlasted both waits. [fair-admission.md](fair-admission.md#timeouts) has the likely cause and its correction, which was not measured on 32 cores.
- A unary gRPC call ends at its caller's deadline, so a late response is still ambiguous there.
- gRPC's `Multiplex` does not expose unread bytes, so a starved client can take that stream for silent.
