# A cluster in one process: `parakv dev` and `parakvtest`

This entry was reconstructed from the code and the message of commit 1066304e. The alternatives are compared by reasoning;
there is no record that any of them was built or timed.

## Problem

A service could not run parakv inside its own tests. `parakv cluster start` needs the binary, starts one process per node and
leaves them running. The server tests had a cluster in one process, but it was internal. A service also had no way to test
its handling of an ambiguous commit, which is the path on which money moves twice.

## Choices

| Question | Choice | Alternative, and its drawback |
|---|---|---|
| Engine | The real one, through `internal/server/inprocess`, which the server tests share | A fake in memory starts faster, but is a second implementation of conflicts, adds, the feed and every error |
| Size | Three nodes on loopback | One node would need a mode without zones throughout placement and leases, and could not show a failover |
| Transport | TCP | Calls within the process would exclude gRPC stubs and other languages, and skip the client's own logic |
| A lost response | The node replaces a successful commit's response with `AMBIGUOUS`, through `Config.ReplaceResponse` | A proxy that drops bytes must parse both stream protocols to find a commit, and discovery would lead around it |

`MakeDevelopmentOptions` gives each node one event loop and caches for 1 GiB, and the cluster four ranges for a quick start.
The change feed, which the example ledger needs, is on.

## What the design had to handle

- **The Go client hides a lost response,** because it asks for the outcome. `BlockOutcomeQueries` exists so that a test can
  reach `*AmbiguousCommitError` at all.
- **A stopped node's port** could go to a parallel test. Each node therefore keeps a second socket bound to its port without
  listening, so the kernel assigns it to nobody else and connections are still refused.
- **A node leaves files outside its data directory** as proof of continuity. These nodes keep that proof in the process's
  memory instead. They all end with the process and restart together, so none needs it without the others.

## Results

`TestClusterLeavesNoGoroutineOrFile` finds leaks by a profiler label, and first checks that a running cluster has that label.
`TestExampleIsTestedFromAnotherModule` copies the example ledger into another module, so an internal import fails it.

`go test ./parakvtest -run '^$' -bench StartCluster -benchtime 5x` times the start and the first commit. Three runs at d40a3d2e, on
two cores of a busy machine, had means of 0.74, 0.81 and 0.78 s. The target is under 1 s.

## Not covered

The nodes have no TLS and no delay between zones, and `StopNode` is a clean stop. Kills, pauses and partitions need a
[local cluster](../../docs/guide/local-cluster.md).
