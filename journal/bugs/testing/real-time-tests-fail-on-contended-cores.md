# Real-time tests failed on contended cores

**Found by** a model that ran the tests that changed after 0ed3f11 six times with and six times without the race detector, in about ten processes on four cores.
It also repeated tests that had each failed once. No trace led to a change of the product.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `TestRunQueueOfABusyProcessIsNoSilence` | Silence in 3 of 195 runs | The connection had ended 1.4 s earlier. The monitor's `select` then chose its ready ticker several times | It checks the connection's first cause, as the client does |
| `TestDamagedDataIsQuarantinedAndReplaced` | No lease after a peer stopped, in 3 of 44 cases | In all three, no group had a lease when the test asked, and none was reported as under-replicated. The test stopped the peer during the replacement | It also waits for all leases. So does `TestTwoNodesThatLostATableAreReplacedInTurn` |
| `TestStepsBehindALockWaitAbortOnlyTheExcessTransactions` | Another result came first, in 6 of 6 runs with the detector and 1 of 6 without | The uploads make the node slow, and recovery aborts a slow coordinator's transactions if others wait. Steps also reached their default timeout | The holder has another coordinator, and steps have a long timeout. The test starts again if a lock wait ends early |
| `TestMultiplexShedsReadsThatTheClientDoesNotReceive` | Up to 153 of 200 reads shed, or `UNAVAILABLE` | Those rejections came from the budget for large reads in progress, not from the stream: a delayed leaseholder gets the spaced reads at once | Such an attempt is repeated. A passing one meets all earlier conditions |
| `TestOverdueCommitIsAmbiguousOnlyWithoutContact` | No overdue commit appeared | The commit had gone to zone b, as it should if a ping response is 250 ms late | The fault goes to the node that has the commit |
| `TestLargestTransactionIsWrittenAndRead` | A missed ping in 2 of 3 runs with the detector | [An event loop copies a scan page](../clients/large-response-delays-ping-responses.md) | `SilenceTimeout` is 8 s with the detector, and the default without |

**Failed attempts.** For the test of steps, paced uploads gave the nodes more time to become slow. Replacing each ended stream kept them slow.

**Not reproduced.** The `silent cluster` case failed in none of 1,140 runs, and `TestTextKeysSpreadOverAllNodesUnderLoad` in none of 4 on two cores.
The test of overdue commits still fails if its process is so starved that a node misses its `SilenceTimeout` of 2 s.
