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
