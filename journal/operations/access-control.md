# Grants, revocation and the audit log

## Problem

Any reader could read the whole ledger, and that included the certificate of a dashboard. Withdrawing one certificate meant
replacing the CA on 60 nodes and all clients. Nothing recorded who had changed a setting or deleted a span.

## Where the policy lives

The options were compared by reading the code. Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| The replicated directory | One command reaches all nodes | A node that starts, has an empty disk or is cut off has an old copy or none, so it fails open. `Membership` is served before any directory exists. A change needs the system group, which a stolen node certificate can stop. A restore would bring back old grants |
| The certificate | Needs no distribution | Narrowing a grant needs a new certificate and a revocation |
| Files beside `ca.crt` (chosen) | In force from the first byte. Operators already distribute that directory. `ca.crl` is a standard format | A node can be forgotten, so a checksum metric and an alert compare the nodes |

A missing or empty file keeps the previous state, because `cp` truncates first, and some tools remove before they write.
YAML was chosen over JSON for comments, binary prefixes and its error for a repeated name. Its trap is that a null in a list of strings
decodes as the empty prefix, which grants every key. So prefixes are decoded from nodes, and null is refused.

## One check and one redaction

All four interfaces of `KeyValue` build the same `Request`, so one function checks them. A span that is only partly granted is refused. Filtering
would give an audit a total that looks complete.

For other services, a list of the fields to hide would miss the next field. The API uses `bytes` only for keys, values and transaction IDs, so
the default clears every such field of a response. A test lists the `bytes` fields of requests, and fails for a new one. Two strings, the causes of stalls, name keys too, and are replaced.

Binding an open transaction to its certificate was considered. An ID has a random nonce of 64 bits and no restricted client can list IDs, so it was left as a secret.

A denial used to abort nothing, because a reader must not abort a writer's transaction. For a denied key in a writer's own open transaction, that
would have given `AMBIGUOUS`. A writer can abort any ID with `GetOutcome` anyway, so its denials now take the path of every other rejection.

`BenchmarkAuthorizeTransfer`, one run on a busy machine: 7 ns for a batch of 8 keys without grants, and 334 ns with two prefixes. A transfer costs about 200 µs.

## A wrong guess about open connections

The check that ends a connection at its certificate's expiry runs on each read and write, so revocation seemed to need only one more condition. The test with an
open feed then took 61 s. The feed's client sends nothing, and gRPC's server does not close a connection after a failed write, so only its keepalive ended the call.
No data was sent meanwhile. A failed check now closes the socket.

## The audit log

The node's own log drops lines when its reader blocks, so the audit log is a separate file. An action is synced before it runs. A denial cannot wait for a sync, because
an event loop decides it, and one line for each would let any certificate fill the disk. So equal denials share a line with a count, and lines beyond 32 per second become one count.
Rotating by size inside the node would delete lines, so the node only reopens its path.
