# A node that lacked CPU time regained its leases while it was idle

**Found by** the model that built the [detection of jitter](../../replication/jitter.md), with three nodes beside 3, 3 and 20 busy processes.

## Symptom

The starved node got its leases back twice in 40 s, and set the tail latency for about 3 s each time.

## Cause

A kernel runs a light thread at once. Without leases, all of the node's threads were light, so none of its samples showed the shortage.

## Fix

In the last 0.9 s before its jitter would end, the node keeps its first shard busy for 5 ms per lag sample, in slices of 0.25 ms, and measures the preemptions.
If three of those probes wait for 5 ms longer than twice the worst replica's jitter, it stays degraded for another 5 s.

| Attempt | Result on real processes |
|---|---|
| Probes for the whole degraded state | In two of six runs with one core per node, the node was still degraded 10 s after the busy processes had ended. The probes probably delayed its other threads |
| A trial that fails with five probes | Beside 20 busy processes, the leases still returned once. Such a node finishes only about five probes in that time |

The symptom is rare on real processes: without the fix, the leases returned early in one of nine runs with different loads and numbers of busy processes.
A CPU quota that only a leader's work exceeds does not preempt so short a probe. That case keeps the doubling intervals, and was not measured.

## Test

`TestStarvedNodeThatIsPromptWhileIdleRegainsNoLease` was the expected failure. Work takes no virtual time, so its host now also states what a busy thread would measure.
It also requires the lease to return once the shortage ends.
