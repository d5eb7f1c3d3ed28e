# Observability

## Problem

An operator needs hot keys, old locks, current latency and the state of one transaction. The commit path has no CPU to
spare for any of it, and the only way to ask about a transaction was `GetOutcome`, which aborts an open one.

## Hot keys and old locks

| Option | Cost on the commit path | Decision |
|---|---|---|
| A frequent-items sketch, updated per lock | A hash and a table update for each of 8 keys per transfer | Not built |
| The same for one lock in N | A branch per lock, state per loop, and decay | Not built |
| List the lock tables 10 times while someone asks | None | Chosen |

A key's share of the lock table is its rate times its hold time, so samples rank keys by what matters for contention. With
20,000 Zipf accounts at 1,000 transfers/s, the first key had 15 transactions in the samples and the tenth had 3. The
samples count distinct transactions; counting appearances would make one abandoned lock the hottest key. The price is that
the counts are not rates, and keys that are only read never appear.

With `status` and scrapes running back to back at 5,000 transfers/s, the sampling and status code had 0.27%, 0.11% and
0.28% of a node's CPU samples. CPU per transfer was 1,404, 1,407 and 1,315 µs without, and 1,453, 1,414 and 1,260 µs with
it, alternating on a busy machine. With 6,700 replicas on a node, a whole scrape took about 15 ms.

## Latency against R

The histograms are cumulative, so each node returns the difference over the same window, and the report merges the buckets.
R is the median of the consensus stage in that window. `Admin.MeasureConsensus` would give the idle figure, but it proposes
entries, which a read-only page must not do, and under load it is not idle either. In one run, `status` gave a commit p50 of
3.5 ms and p99 of 9.5 ms for one second, and `bench` measured 3.7 and 11.4 ms at the client over ten.

Unavailable ranges used to be the range count minus the sum of leased ranges, so a lease that was counted twice hid an
unavailable group. The report now takes the union of leased group IDs, which also names the groups.

## Inspection

Asking every node and trusting the one that believes it owns the record key would be wrong after a handover: the old group
has no record and would answer "aborted". The read is therefore a read-only form of recovery's own `Inspect` message, and
shares its routing, lease and ownership checks.

Without a fence, "no record" proves an abort only if no record can still appear. A passed deadline is not enough: a commit
that was evaluated in time may still be replicating. With the check for proposed commands removed,
`TestInspectionPastTheDeadlineDoesNotReportAProposedCommitAsAborted` gets "aborted" for a transaction that then commits.

Wrong guess: that `parakv outcome` frees the locks of an open transaction. It fences the record, but the coordinator learns
of that only at the commit, so the locks stayed for the 20 s that the test client kept the transaction open. The idle and
total timeouts bound this.

## The page

It is rendered on the server by `html/template`, with a policy that forbids scripts, so a key has no way to become code. Keys
are first written as Go string literals, which also disarms control and bidirectional characters. The first screenshots
showed replica lists in leaseholder order, which made equal sets look different, and lock ages of "0s"; both were changed.

## Running the manual

The code blocks of docs/guide/operations.md were extracted and run on nine loopback nodes with TLS at 1,000 transfers/s, with
`ssh … systemctl` replaced by a function that signals and starts the processes. None of 178,000 transfers failed during the
rolling restart, the three kinds of node loss and both kinds of zone loss. A scan of the restored cluster had the source's
SHA-256.

One run found a hazard: with a zone down for longer than the repair delay, the first node to return was assigned all 18 of
the zone's replicas, where it had held 6. The repair delay now does not run while a whole zone is silent; in a rerun, with the
other two nodes back 2 s after the first, each kept its 6.

## Node.js

Connect for Node needed Node.js 22. The example uses `ts-proto` stubs on `@grpc/grpc-js`, whose source never generates the
four definite status codes. `buf` comes from npm, so the example needs no `protoc`.
