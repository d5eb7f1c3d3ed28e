# Clients in other languages

## Problem

A safe transfer from Node.js took 131 lines on generated stubs. That example fell from 900 to 5 transfers/s when its first endpoint paused, because every
call waited 3 s there, and it took a reused idempotency key with another amount for a duplicate. Python had nothing. The Go client has thousands of lines, so
porting it twice was no option: each package has to stay small enough to review for the one rule that matters, which is that a commit is repeated only with proof of its abort.

## Decisions

**Unary calls and `Transact`, not `Multiplex`.** gRPC then provides deadlines, cancellation and the matching of responses, and any HTTP/2 proxy works. The price is the
peak: about 1,900 transfers/s per Node.js process and 1,100 per Python process, against 15,000 for Go on the same cores. `Multiplex` was not built. It is the next step if one process must do more.

**The status code alone says whether a failure is definite.** Any other failure of a commit goes to `GetOutcome`. A failure of that query is always ambiguous, even with a definite code, since the code is
about the query. A failed read of the balances after a resolved commit gives unknown balances, not an error. An exception from a transaction's callback is retried only if it is that
transaction's own failure: a nested call's `UnavailableError` or ambiguous commit must not run the callback again.

**Failover by probes, not by short attempts.** A short timeout per attempt would abort slow but healthy commits, and would still send a third of all calls to a paused node. Each endpoint gets
a health check every 100 ms, and 750 ms of silence cancels its calls. A false suspicion costs only a `GetOutcome`. The first version probed `GetCluster`. The health service replaced it, because it also
reports a draining or isolated node. gRPC's keepalive was not tried: it knows neither state. There is no discovery.

**IDs are built in the client.** The first version (340d6cd2) called `CreateTransactionId` before each batch, which was thinner by about 40 lines per language. Three alternating runs,
with the method of [benchmarks-up-to-v0.1.0.md](../performance/benchmarks-up-to-v0.1.0.md), in transfers/s:

| Client | IDs | 32 callers | 256 callers | p50 of one caller, ms |
|---|---|---|---|---|
| TypeScript | From the node | 1,032 / 1,042 / 1,203 | 1,365 / 1,403 / 1,324 | 5.7 / 6.3 / 7.9 |
| | Built | 1,653 / 1,811 / 1,427 | 1,799 / 2,360 / 1,912 | 5.2 / 4.9 / 6.6 |
| Python | From the node | 762 / 786 / 790 | 651 / 668 / 738 | 6.9 / 6.4 / 51.9 |
| | Built | 1,236 / 1,198 / 1,026 | 1,108 / 1,132 / 1,273 | 4.5 / 7.2 / 4.6 |

The machine's load average was near 100, and the 51.9 ms was not traced. The rates differ beyond that noise, and the latencies do not. A node's identity is kept for one second, and is
dropped at any `UnavailableError`. Behind a balancer, one node therefore coordinates a client's batches for a second at a time.

**Python blocks, and has no asyncio variant.** That would be a second copy of the retry loop. Its calls use futures, because a blocking call cannot be canceled.

**Stubs are generated by the build,** so they cannot be stale. Three tiny messages in `clients/proto` replace the dependencies on the packages for `google.rpc.Status` and the health service.

## The conformance suite

The cases are written once, in Go, and each client has a driver that turns JSON requests into its calls. The TypeScript package first had its own tests with its own proxy; a copy in
Python would have drifted. The proxy decodes messages and searches them for a commit at any depth, so one filter works for unary calls, `Transact` and `Multiplex`.
The ledger uses no idempotency key, which would hide a repeated commit.

A naive client in the suite fails on each of six defects. These changes to copies of both installed packages also failed it:

| Change | Failed |
|---|---|
| A probe's failure cancels no call | The ledger with a paused node |
| An indefinite failure counts as an abort | The late request, and the ledger behind the lossy proxy |
| `is_partial` is ignored | The feed |

## Surprises

- An empty transaction kept Node.js from exiting: it had opened its stream and canceled it before the first write. The suite requires every driver to exit by itself, which found that. The stream now opens at the first step.
- A message above 32 MiB gets `RESOURCE_EXHAUSTED`, which is not definite, so the first version would have retried it until the timeout. Both clients now check the size.
- The Go client reports balances as unknown after a lost response, as documented, while the new clients read them. It is the one difference that the suite permits.
- A dependency of eslint contains a Go package, which `./...` picked up. `go.mod` now ignores `node_modules`.
- Debian 12's `python3-typeshed` lists the stubs of protobuf but lacks their files. `clients/python/typings` declares the few names in use, and `grpc` is untyped, inside one module.
