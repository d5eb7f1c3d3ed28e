# Final checks

## The reproductions of bugs that were fixed before v0.1.1

A model that wrote none of the code ran them against v0.2.1 (c28a5b41), on 4 cores of a loaded machine. **None showed a regression.**
Up to four scripts shared those cores. Those that measure an overload ran alone.

| Kind | Cases | Passed unchanged | Passed as a copy | Inapplicable, without a copy |
|---|---|---|---|---|
| Scripts on real processes | 99 | 94 | 5 | 0 |
| Go tests on real processes | 9 | 6 | 3 | 0 |
| Go tests of the store, the simulation and the server | 11 | 5 | 5 | 1 |
| Request streams, with rates scaled to the cores | 6 | 5 | 0 | 1 |

### Copies

| Case | Why the original no longer applies | Copy |
|---|---|---|
| A transfer commits after it was declined | One delayed request no longer makes a canceled commit ambiguous | It also delays the outcome queries. The commit is ambiguous, and never lands |
| Error details exceed gRPC's metadata limit, and a replayed stream | They send no transaction ID or step numbers | It sends them |
| Copies of two killed nodes lose a commit | `log/END` grew before each of 300 acknowledgements, so the script never killed the nodes | It kills them after the last. Both copies are rejected |
| Waiting batches block their lock's holder | The holder idles for 2 s, and meets the blocking limit | The same 80 MB arrive within that limit |
| Transfers fail with two nodes up, with three faults | It needs 10 cores | The processes share 4, at the same rate per core |
| An entry above the frame limit, and a refused step | They passed without their trigger, because their steps had no numbers | It numbers them |
| Bit errors in rows of two nodes | It cannot find its value in a compressed table | Its values are incompressible. Both nodes repair their table |
| Three tests of the store | The interface of collections has changed | It uses the new one, which has no forced compaction. The footer's test now asserts what it only logged |
| An abandonment outlasts a snapshot | It tells only the leader, while `node abandon` calls every running node | It also tells the waiting replica |

### Without a copy

- The test of a linked spare file has no subject, because [tables are no longer recycled](../storage/table-recycling.md).
- The stream of commits with a timeout of 1 ms leaves none ambiguous, because the client no longer sends them.

### One figure

300 locking transactions per second on one key exceed what its lock serves, and the excess gets `OVERLOADED`. The fault left about 100 commits/s.
v0.2.1 served 168 to 198/s in six runs, and v0.1.1 175 to 203/s in five. A seventh run of v0.2.1 served 133/s, which was not traced.

### After most later fixes

93 of the scripts ran again at 08c0e78d, five at a time with a load average near 100 on 32 cores. That omits the overloads, and one script that needs 3 GB of disk.
90 passed. The other three failed before their check, and passed with fewer scripts beside them:

- An interrupted backup printed nothing. `timeout` sends SIGINT twice, and a second signal ends the command at once, which is the likely cause.
- A script chose tables to damage by their parity files, and one of those had no table after the node's stop.
- The copy for waiting batches needed over 800 ms to send them, so the holder met the blocking limit.

## The main job beside v0.1.1

49573068 alternated with 17f167f2 in three rounds, on 9 nodes at 50,000 transfers/s for 180 s. Its first run lasted 300 s. It precedes the last fixes of v0.2.2.
[docs/benchmarks.md](../../docs/benchmarks.md#the-main-job) has the method. **The runs show neither a gain nor a loss in the p99.** No request failed or was ambiguous, and no check found a violation.

| Figure | 49573068 | 17f167f2 | 49573068 on 60 nodes |
|---|---|---|---|
| p50, ms | 5.6, 4.5, 4.5 | 7.3, 4.5, 4.7 | 21.1, 17.8 |
| p99, ms | 177, 13.7, 11.8 | 60.1, 12.6, 18.6 | 187, 74.5 |
| Its time in syncs, ms | 136, 7.5, 6.6 | 39, 6.9, 11.1 | 129, 44 |
| The skeleton's p99, ms | 24.7, 3.8, 9.6 | | 11.0, 10.8 |
| p99 over the skeleton's (target 1.5) | **7.2, 3.6**, 1.2 | | **17, 6.9** |
| Slowest transfer, ms | 1,732, 49, 40 | 239, 52, 193 | 648, 619 |
| CPU per transfer, µs | 420, 416, 416 | 408, 417, 417 | 461, 472 |
| KB written per transfer | 8.4, 8.6, 8.6 | 8.7, 9.3, 9.2 | 8.7, 8.8 |
| Stolen cores | 0.1, 0, 0 | 1.2, 0, 0 | 0.1, 0 |

- The first round was the slowest for both builds and for the skeleton on 9 nodes, which suggests a slow phase of the host's disk. The disk was not traced.
- The run of 300 s had its worst second, with a p99 of 1,483 ms, between seconds 100 and 110. Its greater length therefore does not explain that stall.
- A third run on 60 nodes did not fit into the machine's time, and v0.1.1 did not run at that size. a7efe460 had [54 to 170 ms](../performance/the-tail-after-v0.2.0.md#the-main-jobs-runs) there.
- The published runs on 9 nodes had been shortened to 60 s, and their target loosened to twice the skeleton's p99. Both are restored.
- The [coordinator crash](../transactions/coordinator-crash-at-peak.md#with-the-stored-steps-of-failovers) on 60 nodes passed once in each round.

## v0.2.2

These ran on a loaded machine, and each names the commit that it covers. **The fixes after those commits have only their own tests, their scripts and CI.**

| Check | Commit | Result |
|---|---|---|
| The 73 scripts of v0.1.1's bugs | 25415ad9 | 72 passed. That of the lost region follows the former runbook, and `runbook_test.go` has the present one |
| The 114 earlier cases | 25415ad9 | 111 passed, and one is inapplicable. Two passed when repeated: one had failed in its set-up after a second SIGINT, and one served 2,882 conflicting transactions per second against a bound of 5,333 at a load average near 100. It then served 6,607 and 5,647, and v0.2.1 5,989 and 7,322 |
| A rolling upgrade, its rollback and its finalization, from v0.1.1, v0.1.2, v0.2.0 and v0.2.1 | 6995ab51 | No request failed, of about 7,300 each |
| The README's two commands on 2 cores, with an empty build cache | e554d14c | Both passed, in 3 and 37 minutes |
| New seeds | 083fa2eb, 49573068, 25415ad9, 9d26d047 | 2,000, 1,200, 400 and 800. [One failed](../testing/simulation.md#seeds-that-still-fail), as it does on v0.2.1. **The goal of 10,000 after the last fixes is missed:** a seed takes about 10 s of CPU time |
