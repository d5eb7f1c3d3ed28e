# CI runs shards on disjoint cores

**Problem.** `.ci/run` took 22 to 30 minutes on 32 cores. Its stages ran in sequence, and each waited for one package whose tests mostly sleep:
`endtoend` took 413 s, `server` 229 and `cli` 202. At the start of a stage, those tests competed with the compiler and the simulation. The first failure hid all others.

| Option | Judgment |
|---|---|
| Run the stages concurrently, each on fixed cores | Not built. `endtoend` alone takes 7 minutes, and real-time tests still share cores |
| Add `t.Parallel` to the slow packages | Not built. It overloads the two cores on which the tests must also pass |
| Build with `go test -c`, and run the binaries | Not built. CI would no longer run the README's command |
| Balance shards by recorded durations | Not built. The record would become outdated; a queue of small shards needs none |
| `go test -exec` submits each binary to one scheduler | Chosen |

**First run.** It passed 4,266 tests, including 7 that skipped themselves, in 13 min 13 s. The race, macOS and release builds were not cached, and other work kept the load average near 13 before the run.

| Observation | Change |
|---|---|
| Every package that links the server had lanes of 4 cores. `server` reserved 1,321 core-seconds and used 152; `cli` reserved 827 and used 29 | Lanes of 2, or 3 with the race detector. In a later plain run they reserved 644 and 413, took no longer, and passed |
| Checks and compilation took 118 s, of which the race build had the last 72 | It starts at once |
| For the last 100 s, only two storage packages ran, with the detector | Variants with a list of packages start from its end |
| One CLI test slept for 141 s | Its two cases run concurrently |
| A test of dedicated cores skipped itself on a lane of 2, which only the list of skipped tests showed | Its package gets 4 cores, like `endtoend`, where one test lowers its load on 2 |

Only the first change was timed by itself. The longest test, `TestChaosScenariosKeepTheGuarantees` with 231 s, bounds what more cores could gain.

**Ports and disk.** All shards share one temporary directory, because it holds the port registry of local clusters. The tests of stored fixtures queue for their fixed addresses.
A full run syncs the disk between its phases, as a precaution whose effect was not measured.

**Cost.** A shard has only some of a package's tests, so CI can miss a dependence between tests that one process would show.

**Linter.** typescript-eslint does not support TypeScript 7, so the Node.js example uses oxlint.
