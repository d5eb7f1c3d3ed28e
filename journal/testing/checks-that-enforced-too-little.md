# Checks that enforced too little

**Found by** a model that wrote none of the code, reading the checkers and the history of the tests.

| Gap | Change | Test in which the check must fail |
|---|---|---|
| `chaos` excused ambiguity during any fault, and during all of `overload` | It needs faults on two replicas of one of the transaction's groups | `TestOnlyALostMajorityExcusesAmbiguityAndFailures` |
| The simulation excused it during any fault, and at every timeout below 1.5 s | It needs a fault of the coordinator or of two zones. A response that arrives after the client has given up is checked too | `TestOnlyAFaultOfTheCoordinatorOrOfAMajorityIsLostContact` |
| Four scenarios judged availability, and not through the restart | Every request of every scenario is judged, so one that starves fails too | The first test |
| No read stall failed `coordinator-crash` | One above 1 s does | `TestReadStallAboveOneSecondFailsTheCoordinatorCrash` |
| No test reached the check for a collapse | A unit test does | `TestCollapseUnderOverloadIsAViolation` |
| The loads backed off, and spread their conflicts | A case with `--list-spans=1`, and `TestWritersWithoutBackoffGetOnlyDefiniteAndTrueResults` | |
| Three tests had a lower floor, a sixth of their steps, and "at most" for "equal" | Restored; all pass | |

## Two restored tests failed

- **Leases gathered at the start of a growth**, which gave a node 86,237 keys/s in the planner's model. If the first round after a change of members came
  late, the delay for gathering had passed before any move was under way. The delay starts with that round. `TestGrowthGathersNoLeasesWhileTheOldNodesHaveTheLoad`
  has its earlier timing.
- **A stall of 600 ms rejected requests with a timeout of 1 s**, because a queued request expired with half of its time left. It expires with 30%, and at
  least 300 ms. Timeouts up to 600 ms and from 5 s are unaffected. `TestStallWithinAShortTimeoutCausesNoRejection` shows it.

The scenarios also cancelled their stranded commits before the crash. A cancelled commit asks for its outcome, which would recover it early, so they close the client afterwards instead.

## Runs

On four cores, one run each of `overload` (8 s), `coordinator-crash` (3,070 stranded, longest read 727 ms), `random` (40 s), `slow-node`, `zone-outage`, `large-transaction`,
`late-query` and `disk-rollback` passed all checks. The simulation's rule failed 1 of 256 seeds: with a retention of 442 ms, a restart's step of cluster time
expired an outcome before its abort was answered. The rule excuses an expired outcome.

## Flaky tests

- `overload` failed by ambiguous commits, which [had a cause in the product](../bugs/transactions/saturated-cores-make-commits-ambiguous.md). So had [a test of shed reads](../bugs/transactions/busy-leaseholder-reported-as-unavailable.md).
- Under the race detector, `large-transaction` and `late-query` passed on two cores. `rebalance` passed on four. On two, 55 of its requests timed out, and none was ambiguous or wrong. One run each.
- `TestTextKeysSpreadOverAllNodesUnderLoad` failed 3 of 12 runs on two cores, which its fixed rate nearly saturated, also at dec039d. The errors that were read were `OVERLOADED`.
  On two cores it uses a closed loop of 256 clients with the same assertions, which committed more per second and passed 12 of 12 runs.
- `TestEveryCommitGetsADefiniteResponseWithinItsTimeout` passed 60 of 60 seeds.

## Still weak

- The suite runs `chaos` with `--busy-machine`, and `overload` for 1 s. It checks read stalls and a collapse only in virtual time, and the availability of real processes
  only in the scenarios that require it themselves.
- The simulation's faults overlap so often that about 21% of commits are judged strictly, against 12% before (64 seeds). A coordinator that gives up
  exactly at the deadline passed 160 seeds, so that rule rests on the scripted tests. CI runs 256 seeds instead of 32.
- The four tests of large messages passed 3 of 3 runs under the race detector on four cores, but stay out of CI's race pass: single cases took up to 49 s there, and one has failed by timeouts on one core.
