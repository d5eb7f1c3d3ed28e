# The race detector stalled tests with large values

**Found by** CI, after the same commit had passed on a development machine.

**Symptom.** With `-race`, `TestDeletesRecoverADiskWithoutAFreeSpaceFloor` and `TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes` failed in their set-up.
A put of 256 KiB reached its deadline, and its nodes had missed pings. On a host with CPU steal, they also failed when no other test ran.

**Cause.** ThreadSanitizer replaces the mapping of the shadow memory at each allocation above 64 KiB. Its first access to a shadow page is a read, which maps the kernel's zero page, and its
second is a write, which copies that page and flushes the TLB of every core. A flush waits for virtual cores that the host has descheduled. In a profile, 31% of the samples
were in that wait, and 12% in spin locks of page tables. The client and all nodes share the process, so they stalled together.

**Wrong guess.** A Go profile had a third of its samples in the poller's raw `epoll_pwait`, and garbage collections took up to 3 s. That suggested a raw call that blocks the collector. The kernel's profile did not confirm it.

**Fix.** `.ci/run` sets `GORACE`, so that the detector clears shadow memory in place and uses huge pages. No test changed.

| `GORACE` | Failed tests, of 4 | Page faults per run | System time per run |
|---|---|---|---|
| Default | 3 | 957,000 and 1,303,000 | 139 and 255 s |
| `clear_shadow_mmap_threshold` of 1 GiB | 0 | 341,000 and 448,000 | 18 and 78 s |
| Also `no_huge_pages_for_shadow=0` | 0 | 169,000 and 177,000 | 19 and 33 s |

Each row has two runs of both tests on 14 cores, alternating with the other rows.

**Cost.** Shadow memory stays resident. The tests of `mvcc` took 7.5 GiB.
