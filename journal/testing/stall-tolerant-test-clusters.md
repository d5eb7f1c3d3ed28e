# Test clusters without faults tolerate stalls

**Problem.** 64 server tests shared one cluster with the production failure detector. A flood or a busy machine made a node slow for up to 160 s,
and recovery then aborted the open transactions of later tests. [Earlier fixes](../bugs/testing/real-time-tests-fail-on-contended-cores.md) repeated attempts
and [rotated coordinators](../bugs/testing/reservation-test-fails-after-a-lease-move.md). Such a loop also excuses a rare bug.

| Option | Judgment |
|---|---|
| A cluster per test, with the production detector | Insufficient: a flood makes its own nodes slow |
| Scale all of `liveness`'s durations | Not built. Leases, restarts and clock ceilings depend on them, so the tests would run another protocol |
| Tolerate stalls in every test cluster | Not built. It would change the timing of fault tests |
| `ToleratedStall` raises only the limits of slowness and suspicion, where a test asks for it | Chosen, with a cluster of its own for each flood |

**Tests.** `TestStepsBehindALockWaitAbortOnlyTheExcessTransactions` and `TestMultiplexShedsReadsThatTheClientDoesNotReceive` now have one attempt.
Each result that used to start another attempt fails them. Two tests of `clusterstatus` lost their loop of ten attempts by running in virtual time.
Two of `adminclient` moved there too, which took that package from 32.5 to 3.4 s.

**Repetitions.** With three processes on two cores, those two server tests each passed 30 of 30 runs.
`TestTextKeysSpreadOverAllNodesUnderLoad` and `TestRollingRestartFailsNoTransfer` once failed on two overloaded cores. They are unchanged, and each passed 4 of 4 runs alone on two cores.

**Not covered.** A stall that outlasts a promise still ends leases. Clusters of processes keep the production detector; in CI they have cores of their own.
The floods no longer meet the detector, so they do not show whether a flood makes a node slow.
