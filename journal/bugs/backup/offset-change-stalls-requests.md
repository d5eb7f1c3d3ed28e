# A change of the node ID offset stalled requests for a second

**Found by** a model that wrote none of the code, testing [that change](abandonment-time-precedes-lost-commits.md). No release has the bug.

**Symptom.** At 2,000 calls/s, an abandonment, or a finalization after an earlier one, delayed 12 to 29 calls by over 300 ms, and the slowest by 1.03 to 1.11 s.

**Cause.** A node that lacked the new directory dropped the data frames of every peer that had it. That rule was made for a closed cluster. The lost messages waited for a resend.

| Option | Verdict |
|---|---|
| Drop only the results of reads and feeds | Those reads still stall, and each other kind of message needs its own proof |
| Queue the frames until the directory arrives | Chosen, also for restores. The loops still get no data of the new history before the directory, so the safety argument is unchanged |

**Fix.** The node queues up to 16 MiB of such frames for up to 1 s, and delivers them in order once it has published the directory. The checks for
divergent histories, abandoned nodes and superseded runs apply at the delivery.

**Test.** `TestRequestsContinueOnceTheDirectoryWithANewOffsetArrives` fails without the queue. It also requires that a read and a feed at an ended position get nothing through that node.
With the finder's scripts, no call exceeded 300 ms, in either case.

**Cost.** A copy of each queued frame.
