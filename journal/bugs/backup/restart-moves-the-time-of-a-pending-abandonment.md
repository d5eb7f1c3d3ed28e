# A restart moves the time of a pending abandonment

**Found by** a model that wrote none of the code, testing the operator's tools. The bug is open.

**Symptom.** `node abandon` resumed the system group while another node was down, so the record was pending. The group's two remaining nodes then restarted.
Reads and feeds at a commit between the abandonment and the restarts failed with `HISTORY_EXPIRED`. No data was lost.

**Cause.** The record has the time at which the present run of the system group's leaseholder learned of the abandonment.

**Attempt.** Commit f1d6eb8d stored that time beside the abandoned node's ID, in a value that earlier releases ignore, and passed the test below. It did so only at cluster version 2,
because the feeds of v0.1.1 could pass the stored time during a rollback. The next commit removed it, because of this case, which was found by reading and was not run:

1. Node A learns of the abandonment of X while B is down, and stops before the record.
2. X and B start, reach no node that knows of it, and commit.
3. X is lost, B returns on an older disk, and the operator repeats the command while A is still down.
4. A starts, and records its stored time, which precedes those lost commits.

A position that is a converted time would then continue past them. The time of A's restart follows them. A late time costs an error, and an early one a wrong answer.

**Test.** `TestRestartKeepsTheTimeOfAnUnrecordedAbandonment` is the expected failure.
