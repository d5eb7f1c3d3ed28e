# Congestion collapse after a failover

## Problem

Three nodes of two virtual cores ran 12,000 transfers/s. One was down for 35 s, and 2 s after its start another was killed. The
third then leads every group and streams rows, which is about all that its one loop can do. Some rejections are therefore right.
Instead, commits fell to zero until the load ended: 71,000 to 102,000 transfers failed, and 47,000 to 69,000 were ambiguous.
Sixty nodes on one machine did the same when a zone restarted.

Sampling the nodes' metrics every second showed windows of 16,384, rounds of 1 to 4 s, and a reported delay near zero.

## Causes

1. **The backlog was invisible.** A loop bounds its batches, so their duration stays near 8 ms while sockets, followers and apply fall behind.
2. **The least window sustained itself.** It is the rate of responses times the round time. Timeouts counted as responses, and the
   round time included the queueing in sockets. A full window thus justified a full window.
3. **The leaseholder was declared slow** beside its idle follower, and a slow node's delay was ignored for good.
4. **A window doubled on old reports** at the onset, while few of its requests had finished.

## Steps

Each row adds to the previous one. A cell has one run per value, on virtual machines of 8 cores, whose capacities differ.

| Step | Catch-up: failed | Ambiguous | A node that runs 50 of every 350 ms: failed; ambiguous |
|---|---|---|---|
| Before | 71,000 to 102,000 | 47,000 to 69,000 | Up to 35,000; 28,000 |
| A quarter of the standing queueing in rounds is a delay; growth beyond 0.5 s of throughput is linear | 78,000 to 91,000 | 35,000 to 47,000 | 26,000; 0 |
| Timeouts are no throughput and halve the window; growth by at most the responses; an idle window of 256 | 49,471 | 871 | 0; 0 |
| A slow node counts after 1.5 s; the least window uses the lowest recent round trip | 57,449 | 32 | 0, 0; 0, 0 |
| Only queueing beyond 100 ms counts, by half | 87,782, 47,566, 25,168 | 14,124, 0, 0 | 0, 0; 0, 0 |

The changes within a row were not measured apart. At 9,000/s the third row failed 1,288 transfers, and the last two none in three runs.

The last step corrects a wrong guess. I took 24 ms of queueing in rounds as a sign of overload, but at the peak of 60 machines it is
normal, because batches leave every 32 ms. Some coordinators saw two such leaseholders and closed their windows, and the others took
their share. A closed loop committed 171,000/s, against 226,000/s without the signal and 232,000/s with the threshold. One machine
was also unhealthy in the first of those runs, so part of that loss may be the machine's.

## The backlog before admission

The overload scenario with TLS still had 1 to 4,820 ambiguous commits in about 4 of 10 runs. Even immediate rejections left the node
500 to 650 ms after their requests were sent: until the first rejection the client had no limit, so requests waited in sockets. It now sends no
call behind half of that call's timeout in backlog, by Little's law. A floor of 10,000 responses/s passed 5 of 5 runs on shared cores, but 1 of 3 on
two starved ones. A floor that falls with the timeout passed 13 of 13, three of them on two cores. The old client passed 7 of 8 runs beside
the first and second variant, so these counts alone are weak evidence.

On 32 idle cores, `chaos --scenario overload --duration 4s` alternated without and with the limit. It committed 81, 66, 72% and 93, 84, 89% of
the peak. With 1 s timeouts, those were 119, 92, 86% and 83, 90, 79%, with 8, 0, 65 and 0, 0, 2 ambiguous commits. Runs of 10 s with the limit had 2,619, 39
and 811, so it is no cure. Their cause was not traced.

## Still open

[ambiguity-at-the-deadline.md](ambiguity-at-the-deadline.md) and [fair-admission.md](fair-admission.md) later took up the last two,
and [restart-under-load.md](../replication/restart-under-load.md) the first two.

- **The catch-up case fails at 12,000/s.** A profile shows the leaseholder's loop at one full core with no hot spot; copies into
  new memory take a sixth, and the row stream 0.07 cores on another thread.
- That node is still declared slow at times. It then lets its leases expire although no other node can keep them, which stops commits
  for 1 to 2 s. That probably explains the run with ambiguous commits.
- A commit that has started cannot be recalled, and its abort waits in the same queues. Under CPU saturation it can therefore still be ambiguous.
- Windows are not fair above the peak. With 550 clients on each of 60 machines, a few coordinators stay overloaded and reject most of
  their requests, while the cluster commits 275,000/s.
