# A test of full disks fails in a starved process

**Found by** CI, in which `TestDeletesRecoverADiskWithoutAFreeSpaceFloor` failed once under the race detector on a loaded machine. That output was not kept.

**Reproduction.** The test takes 5 s without the detector. With it, several processes ran on cores that also had other work:

| Processes | Failed |
|---|---|
| Five on two cores, beside a build | 3 of 15 |
| Four on one core, beside a benchmark | 1 of 4 |
| Four on two cores | 0 of 66 |

**Cause.** In all four failures, one put, get or delete passed the client's default timeout and ended as `UNAVAILABLE`. Two were puts of the set-up. None had a wrong value or a wrong
refusal, and the failing runs took 65 to 103 s. The three nodes and the client then share a fraction of one core. A profile without the detector has 3 s of CPU time, and no busy loop.

**No change.** A longer timeout would also excuse a slow delete, which the test is there to find. CI gives the race detector's server tests at least three cores.
