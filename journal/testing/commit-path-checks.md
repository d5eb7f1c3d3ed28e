# Checks for the rewrite of the commit path

## Problem

The commit path was about to batch its messages and reuse its memory. The existing checks could not judge that:

- A cluster benchmark needs a quiet machine, and the simulation's profile is mostly its own closures and frame copies.
- The simulation gave each receiver a fresh copy of a frame, of any size. The transport reuses its buffer and has a limit.
- The seeds printed how often each rare path ran, but required nothing.
- The only fixture of old data came from a clean stop, with one STAGING transaction that had no add.
- Nothing ran under the race detector.

## Commit microbenchmark

`internal/harness/commitbench` runs nine nodes on one goroutine in virtual time. A run of a loop takes no virtual time, so
every frame would get a batch of its own; `-loop-interval` therefore keeps a loop busy for 100 µs. A log sync is a coroutine
that is suspended for 0.3 ms, so records that are appended meanwhile wait for the next one.

The budget test before the rewrite, per transfer at 50,000 per second, on a machine with other load:

| Run | Allocations | Bytes | Messages | Frames | Entries | Mean latency |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 162.37 | 26,481 | 33.4835 | 8.4203 | 0.3621 | 3,507 µs |
| 2 | 162.36 | 26,450 | 33.4835 | 8.4203 | 0.3621 | 3,507 µs |

Message counts repeat exactly. Allocations vary by 0.01%, so a budget needs little margin.

**A wrong guess:** the first version reused a request's bytes 200 ms after its response, long after the resolution. Hot
accounts ended with wrong balances. The lock table's entry for a key pointed into the request that first locked it, and a
hot key always has some lock. That was within the contract of `Submit`, but it is the first thing to break once requests are
pooled. The benchmark now never reuses those bytes, and poisons them when the node calls `Release`.

## Crash fixture

Commit 9d3c639 wrote `v1-crash`; the generator is beside the data. Four STAGING transfers are in a checkpoint and four only
in unapplied log entries. Two of each four lack a write, and all add distinct powers of two to the same two balances.

A status query after the start would race with recovery, so the test of the fixture's content decodes the logs and the
checkpoints' applied indexes without starting a node.

## Minimum path counts

Seeds 1 to 32 and 101 to 132 agree within a factor of two on nearly all counts. Those that depend on a few scenarios differ
more, such as 3,189 against 629 shed requests. Each minimum is a tenth of the lower count, rounded down to 1, 2 or 5 times
a power of ten, and at most 500. Counts below 10 have none: `slowness_detected`, `slowness_ended` and
`lease_transfer_abandoned`, and four store events that the seeds never reach.

## Upgrade

Six processes of 9d3c639 got SIGKILL under 200 concurrent transfers, and the new binary started on their data. The client
was the old one. The cluster was healthy after 2.5 s. All 40,563 acknowledged transfers had their commit timestamps; of 200
ambiguous ones, 93 had committed and 107 aborted; all 1,000 balances were exact. The old binary then exited on the upgraded
directory with `malformed encoding: trailing_bytes=10`.

## Liveness tests

Seven guards were removed one at a time, and each removal failed one of the new direct tests: both clock advances to a
ceiling, the durable limit of a granted ceiling, the wait after a restart, the reply that a request for a promise needs, the
log position of a run, and the unconfirmed replicas that block a witness.

## Race detector

Its pointer checks stopped every flush in an early version of the store's memory pool, which cast a block of one byte to
a sort entry of 16. Three server tests with very large messages are left out of the race pass: one failed there because
its 200 reads of 1 MiB outlasted the request timeout, and two did not finish within 30 s on six busy cores.
