# A forwarded commit was ambiguous without lost contact

**Found by** seed 50000934 of fcc3ead4.

**Symptom.** Node 2 forwarded a commit with a timeout of 136 ms to node 3, while a loop of node 1 stalled. Node 2 answered `AMBIGUOUS`, 3.5 ms before the response of node 3 arrived.

**Cause.** At the deadline, the forwarder asks the record for the outcome. Only an abort is definite for it, because a commit may be that of another batch with the same ID. It passed on any other answer at once.

**Fix.** It keeps the ambiguous error while the coordinator is reachable, and sends the request again. The coordinator ignores a delivery while it owes a response to the first one.
If it has responded, and that response was lost, it rejects the repeated request as it rejects any used ID. No message changed, and an earlier release answers the repeated request at once, as ambiguous.

**Rejected.** Waiting without the repeated request is shorter, but a response that a reconnection loses would then cost the minute of `MaxCommitOverrun`.

**Tests.** `TestForwardedCommitIsDefiniteIfItsResponseFollowsItsDeadline` and `TestForwardedCommitIsDefiniteIfItsCoordinatorLearnsOfItAfterItsDeadline` failed before.
`TestForwardedCommitEndsSoonAfterItsDeadlineIfNoResponseCanFollow` excludes the rejected design.

**Cost.** One map entry per forwarded request on its coordinator.
