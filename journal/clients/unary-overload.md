# Unary calls under overload

## Problem

[One run](../backup/bulk-work-yields.md#unary-overload) had shown a third fewer commits under overload than cead745a. With `bench --api grpc`, both versions collapse: three nodes on one
core commit 3,500 to 4,600 transfers/s in a closed loop, and under 100/s from the sixth second of an open loop at 10,000/s.

In a profile, the event loops had 22% of the CPU time, and gRPC most of the rest. A rejected attempt is two whole calls, with their goroutines, and a turn on a loop. So the rejections starve the loops, requests
wait in sockets, where no node sees their age, and the commits that do start are past their callers' deadlines.

## Options

| Option | Verdict |
|---|---|
| Fewer streams per connection, or a pause in reading | Not built. The client's library then queues first in, first out, so each call arrives just before its deadline |
| Cheaper calls: no goroutine for the receive, and workers with grown stacks | Not built. The profile puts them at about 15% of a call |
| Refuse every call at its headers | cead745a did so from 32,768 calls. A commit's refusal is then indefinite |
| **Refuse at their headers only the calls that cannot commit** | Chosen. A transfer starts with `CreateTransactionId`, so the excess ends there, definitely, and sends no commit |

A node does so while admission reports overload and its loops are short of CPU time, for calls beyond its window. Its own refusals extend that state, because the loops no longer see the excess.

The benchmark's unary client retried a full queue until its deadline, against the [API's advice](../../docs/reference/api.md#errors). It now reports the overload, and the load sends fewer requests at a time.

## Results

Commits/s in seconds 8 to 13 of 10,000/s, with the same new generator for all. Three alternating runs, on cores that others used too.

| Nodes | Runs |
|---|---|
| cead745a | 17, 84, 2 |
| 642631a7 | 85, 93, 3 |
| Refusal at the headers | 1,051, 1,427, 3,135 |

So the generator's change alone gains nothing. **The target of 90% of the peak is missed.** Overload is detected only after about 2.5 s, because a stall must cause no refusal. The calls that have collected in the sockets
by then take until the seventh second or later to drain. In one traced run, the seconds after that had 3,000 to 3,600/s.

A batch without an ID is one call that can commit, so it is still rejected by a loop. Callers that ignore `is_queue_full` can saturate a node with refusals alone.
