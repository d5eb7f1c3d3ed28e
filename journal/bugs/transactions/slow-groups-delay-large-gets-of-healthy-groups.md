# Gets of slow groups delayed the large gets of healthy groups

**Fixed.** Found by a model that wrote none of the code, testing the queue of large gets. No release had the bug.
[A later rule](slow-transfers-make-healthy-gets-fail.md) replaced this fix.

**Symptom.** Two of six nodes synced in 400 ms. Beside 600 gets/s of 250 keys that included busy accounts of their groups, gets of 40 keys of healthy groups had a p99 of 5.2 s, and 18% were refused.

**Cause.** [The queue of large gets](../../transactions/backlogs-that-outlast-their-cause.md#gets-of-many-keys) had one order and one set of slots for all groups. A slow success counts as a backlog,
so gets that only waited for a slow commit kept all slots. The waiting gets also filled `max_request_bytes`.

**Fix.** A group is slow for a loop while a started get has waited about 60 ms for its response, and for twice that time afterwards. A get without a slow group passes the waiting gets of slow groups,
and does not count their slots. Any other get counts all slots, so gets that read every group have the same limit as before. The waiting gets of slow groups are limited to about half of the memory for large requests.

| Option | Result |
|---|---|
| Slots per group, as for scans | Not built. A get has many groups, and the slow gets read the healthy groups too |
| A slow success is no backlog while other gets are fast | Not built. One overloaded leaseholder among idle ones would lose the limit |
| Healthy gets pass | At 600 slow gets/s, the healthy p99 is 37 ms and nothing fails. At 1,500/s, the queue fills the request memory, and 28% of the healthy gets are refused |
| **That, with a limit on the waiting gets of slow groups** | At 1,500/s, the healthy p99 is 67 ms, and only slow gets fail (35%) |

Each figure is one run of the finder's load, on 6 cores of a busy machine, with 1 GiB of memory per node.

**The collapse after a pause** did not return: its script passed 3 of 3 runs at 3,200 and 3,600 calls/s, as did the previous build at the same time on other cores. The load average was about 145 on 32 cores.
The queue refused 1,983, 687 and 13,555 gets, against 0, 0 and 11,437, so the backlog may drain more slowly. Finding a get's groups is the only added work known. One run at 4,400 calls/s,
without a comparison, kept its throughput but still had a backlog at its end, and failed.

**Cost.** The gets of slow groups still share about 40 slots per loop, so an excess of them waits or is refused. A stalled key makes its whole group slow, so in a backlog it delays the large gets of that group's other keys.
A load with both kinds of gets can have twice as many in progress.

**The same mistake elsewhere.** Scans already have slots per group.

**Tests.** `TestLargeGetsOfASlowGroupDelayNoOthers` failed without the fix, with a latency of 284 ms. `TestWaitingGetsOfASlowGroupLeaveRequestMemoryToOthers` failed without the limit on waiting gets.
