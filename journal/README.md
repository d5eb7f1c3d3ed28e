# Journal

One entry per design decision: the problem, every option with its numbers, the failures and the choice.
An entry describes the code at the time of its writing. The [manual](../docs/README.md) describes the present.
[bugs/](bugs/README.md) has one entry per bug.

To start, read the [commit protocol](transactions/commit-protocol.md), the [batched commit path](transactions/batched-commit-path.md),
the [shared log](storage/shared-log.md) and the [event loops](performance/event-loop.md).

## Transactions

- [Debits of an account near zero took many rounds](transactions/accounts-near-zero.md)
- [Ambiguity at the deadline](transactions/ambiguity-at-the-deadline.md)
- [Backlogs that outlast their cause](transactions/backlogs-that-outlast-their-cause.md)
- [The batched commit path](transactions/batched-commit-path.md)
- [Commit protocol](transactions/commit-protocol.md)
- [The winner of two concurrent duplicates](transactions/concurrent-duplicates.md)
- [Congestion collapse after a failover](transactions/congestion-collapse.md)
- [The coordinator crash at 50,000 requests/s](transactions/coordinator-crash-at-peak.md)
- [A coordinator crash at 50,000 requests/s delays reads by over a second](transactions/coordinator-crash-delays-reads.md)
- [Every commit has an ID, and any node takes it](transactions/every-commit-has-an-id.md)
- [Fair admission](transactions/fair-admission.md)
- [Fresh reads in one round trip](transactions/fresh-reads-in-one-round-trip.md)
- [Invalid and oversized input](transactions/invalid-input.md)
- [Large requests in pieces](transactions/large-requests.md)
- [One limit on blocking replaces the detection of silent clients](transactions/one-limit-on-blocking.md)
- [Overload and deadlines](transactions/overload-and-deadlines.md)
- [Requests that arrive twice, or not whole](transactions/repeated-requests.md)
- [Returned balances](transactions/returned-balances.md)
- [Size limits](transactions/size-limits.md)
- [Reads, declines and lock queues that wait only as long as they must](transactions/waiting-reads.md)
- [Maximums and 128-bit adds](transactions/wide-adds.md)
- [One write gate per group](transactions/write-gate.md)

## Replication

- [Catching up](replication/catch-up.md)
- [Checking a copy](replication/checking-a-copy.md)
- [Congestion is no failure](replication/congestion-is-no-failure.md)
- [Copying a replica as blocks](replication/copies-as-blocks.md)
- [Incomplete copies of a data directory](replication/disk-moves.md)
- [Where a failover's time goes](replication/failover-timeline.md)
- [The fastest two of three](replication/fastest-two-of-three.md)
- [Leases and time](replication/leases-and-time.md)
- [Node identity](replication/node-identity.md)
- [A planned lease move costs under three rounds](replication/planned-lease-moves.md)
- [A refused dial ends a promise](replication/refused-dial-ends-a-promise.md)
- [The cost of replication and apply](replication/replication-and-apply.md)
- [Two zones' reports of silence declare a failure](replication/reported-silence.md)
- [When a restarted replica counts](replication/restart-confirmation.md)
- [Restarts and growth under load](replication/restart-under-load.md)
- [What a returning zone costs](replication/returning-zone.md)
- [SIGTERM transfers leases first](replication/shutdown-transfers-leases.md)
- [Slow nodes](replication/slow-nodes.md)
- [Leaving a node with jitter](replication/jitter.md)
- [An unknown identity matched itself](replication/unknown-file-identity.md)

## Storage

- [Cold point reads in the present structure](storage/cold-point-reads.md)
- [What reaches the disk, and what delays a sync](storage/disk-traffic.md)
- [What 60 nodes write, and when](storage/disk-traffic-of-60-nodes.md)
- [When a deleted value has left every table](storage/erasure-bound.md)
- [Garbage collection](storage/garbage-collection.md)
- [The key filter at 100 GB and after a restart](storage/key-filter.md)
- [Data larger than memory](storage/large-data.md)
- [The tail of cold transfers and of a rebuild](storage/cold-tail-and-copies.md)
- [Keeping a node within its memory](storage/memory-bound.md)
- [Middle tiers and partitions](storage/middle-tiers-and-partitions.md)
- [Compressing log entries, and writing table blocks without Pebble](storage/own-compression-paths.md)
- [Packing the commands of a log entry](storage/packed-entries.md)
- [Which reads still ran on the event loop](storage/preloads-of-a-large-store.md)
- [From a restart to full speed](storage/restart-of-a-large-store.md)
- [Constant background work: rolling merges in two tiers](storage/rolling-merges.md)
- [The shared log](storage/shared-log.md)
- [Storage engine](storage/storage-engine.md)
- [Store corruption](storage/store-corruption.md)
- [The store's stalls, memory and disk writes](storage/store-stalls.md)
- [Table recycling](storage/table-recycling.md)

## Peer network

- [Few busy links](network/few-busy-links.md)
- [A slow name server kept nodes apart](network/slow-name-server.md)
- [TLS on the event loops' sockets](network/tls.md)
- [The peer transport](network/transport.md)
- [Two-way links and the waits of a large cluster](network/two-way-links.md)

## Ranges and placement

- [Splitting ranges and handing them over](placement/handover.md)
- [Hot prefixes and time-ordered keys](placement/hot-prefixes.md)
- [The timeout of a large directory change](placement/large-directory-changes.md)
- [A hot spot that moves on](placement/moving-hot-window.md)
- [An overloaded range that did not spread](placement/overloaded-range-does-not-spread.md)
- [Placement that did not settle within a minute](placement/placement-does-not-settle.md)
- [Placement](placement/placement.md)
- [Range merges](placement/range-merges.md)

## Clients

- [The change feed](clients/change-feed.md)
- [Large messages between client and node travel in chunks](clients/chunks-between-client-and-node.md)
- [Stalls on the client's side](clients/client-side-stalls.md)
- [Client](clients/client.md)
- [Clients in other languages](clients/clients-in-other-languages.md)
- [A cluster in one process: `parakv dev` and `parakvtest`](clients/development-cluster.md)
- [The request path: generator, client and stream](clients/request-path.md)
- [Unary calls under overload](clients/unary-overload.md)

## Backup and bulk work

- [Backups in object storage, from several processes](backup/backup-to-object-storage.md)
- [Backup and restore](backup/backup.md)
- [The bulk path](backup/bulk-path.md)
- [Bulk work yields to commits](backup/bulk-work-yields.md)
- [Continuous backup, a restore to any timestamp, and a standby](backup/continuous-backup.md)
- [Commit timestamps through a restore](backup/restore-timestamps.md)
- [A timestamp names its cluster](backup/timestamps-name-their-cluster.md)

## Operations

- [Grants, revocation and the audit log](operations/access-control.md)
- [Creating a cluster across machines](operations/cluster-bootstrap.md)
- [A cluster version for rolling upgrades](operations/cluster-version.md)
- [Expiry rules and span deletion](operations/expiry.md)
- [The Kubernetes layout](operations/kubernetes.md)
- [Observability](operations/observability.md)
- [Online verification of replicas and routes](operations/online-verification.md)
- [Two event loops on small machines](operations/small-machines.md)

## Performance

- [Benchmark method](performance/benchmark-method.md)
- [Benchmarks before the rebuild of the commit path](performance/benchmarks-before-the-rebuild.md)
- [Benchmarks up to v0.1.0](performance/benchmarks-up-to-v0.1.0.md)
- [Measurements of the rebuilt commit path](performance/commit-path-measurements.md)
- [Cost that follows the load](performance/cost-follows-load.md)
- [The cost of the fixes after dec039d](performance/cost-of-the-fixes-after-dec039d.md)
- [Less CPU time per transfer, in small steps](performance/cpu-in-small-steps.md)
- [CPU time and log bytes per transfer](performance/cpu-per-transfer.md)
- [Event loops, and the work after the baseline](performance/event-loop.md)
- [Fewer wake-ups on shared cores](performance/fewer-wake-ups.md)
- [Go's heap on huge pages](performance/heap-on-huge-pages.md)
- [Measuring a store of 100 GB and 1 TB](performance/large-store-benchmarks.md)
- [Attributing the p99 to stages](performance/latency-attribution.md)
- [Why a long run has four times the p99 of a short one](performance/long-run-tail.md)
- [A stall that all disks share](performance/shared-stalls.md)
- [The loops' I/O, cores and heap](performance/loop-io.md)
- [What a slow loop iteration does](performance/loop-stalls.md)
- [Measurements against the targets](performance/measurements.md)
- [Operations other than the transfer](performance/other-operations.md)
- [Pacing by measured queueing](performance/pacing-by-queueing.md)
- [Transfers beside the feed, scans and a continuous backup](performance/transfers-beside-bulk-readers.md)
- [Mechanisms without a measured gain](performance/unproven-mechanisms.md)
- [What the fixes after v0.1.1 cost the main job](performance/cost-of-the-fixes-after-v0.1.1.md)
- [What the fixes after v0.2.0 cost the main job](performance/cost-of-the-fixes-after-v0.2.0.md)
- [Where the time goes](performance/where-the-time-goes.md)
- [The tail after v0.2.0](performance/the-tail-after-v0.2.0.md)
- [What stands between the p99 and its target](performance/remaining-latency.md)
- [Halving the work per transfer](performance/work-per-transfer.md)

## Testing and code structure

- [Checks that enforced too little](testing/checks-that-enforced-too-little.md)
- [Checks for the rewrite of the commit path](testing/commit-path-checks.md)
- [Steady periods against the Raft library](testing/differential-test-of-steady-periods.md)
- [Fault scenarios on real processes](testing/fault-scenarios.md)
- [Faults at a node's boundary](testing/host-faults.md)
- [Injected bugs after the rebuild of the commit path](testing/injected-bugs.md)
- [Package boundaries](testing/package-boundaries.md)
- [The production scenario at its full rate](testing/production-at-full-rate.md)
- [The protocol model](testing/protocol-model.md)
- [CI runs shards on disjoint cores](testing/sharded-ci.md)
- [Deterministic simulation and the history checker](testing/simulation.md)
- [Test clusters without faults tolerate stalls](testing/stall-tolerant-test-clusters.md)

## Audits and reviews

- [Audit after the work on sustained load](reviews/audit-after-sustained-load.md)
- [Audit after the rebuild of the commit path](reviews/audit-after-the-rebuild.md)
- [Audit after the work on waiting reads](reviews/audit-after-waiting-reads.md)
- [Independent tests of v0.2.0 and of its fixes](reviews/independent-tests-after-v0.2.0.md)
- [Independent tests of v0.2.1 and of its fixes](reviews/independent-tests-after-v0.2.1.md)
- [Final checks](reviews/final-checks.md)
- [Contradictions in the manual of v0.1.1](reviews/contradictions-in-the-manual-of-v0.1.1.md)
- [Audit](reviews/audit.md)
- [Review of the merges and of lagging replicas](reviews/review-of-merges-and-lagging-replicas.md)
- [Review of the tests and promises that changed after 0ed3f11](reviews/review-of-tests-changed-after-0ed3f11.md)
- [Review of the tests that changed after 3e7553f](reviews/review-of-tests-changed-after-3e7553f.md)
- [Review of the tests and promises that changed after 98315f1](reviews/review-of-tests-changed-after-98315f1.md)
- [Review of the tests and promises that changed after cead745a](reviews/review-of-tests-changed-after-cead745a.md)
- [Review of the tests and promises that changed after dec039d](reviews/review-of-tests-changed-after-dec039d.md)
- [Review of the tests and promises that changed after ffcd78c](reviews/review-of-tests-changed-after-ffcd78c.md)
- [Review of the tests and promises that changed after 96e42872](reviews/review-of-tests-changed-after-96e42872.md)
- [An independent record of clients under faults, at 6e7ae247](reviews/independent-record-at-6e7ae247.md)
- [Independent tests of v0.1.1 and of its fixes](reviews/independent-tests-after-v0.1.1.md)
- [Independent tests of v0.1.2 and of the changes for v0.2.0](reviews/independent-tests-after-v0.1.2.md)
- [Three leads on slow disks and lease moves](reviews/leads-on-slow-disks-and-lease-moves.md)
- [Review of the steady path](reviews/review-of-the-steady-path.md)
