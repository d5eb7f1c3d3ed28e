# A read-only commit shared its timestamp

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** Beside adds to three keys, 1,089 of 6,002 commits repeated a timestamp. No read was wrong, and no two writers shared one.

**Cause.** A transaction without operations commits at the timestamp through which its reads hold. That could be a version's commit timestamp,
after a second round or a pinned read, or a later lock's timestamp minus 1 µs. The history checker compared only the timestamps of writers.

**Fix.** That timestamp is always one that a clock has issued for the transaction alone. A leaseholder already takes one at each evaluation of a read, and now returns no other.
The second round reads at the lowest of those that is not below the newest version. No message or round was added.

**Rejected,** by reading the code:

- Validating the reads at a new timestamp during the commit. A transaction that reads a busy fee account would conflict in every attempt.
- Choosing an unused timestamp afterwards. The interval could be a single timestamp, the writer's.
- Reading at a timestamp of the coordinator. Every read of a recently written key would take a second round.

**Tests.** `TestReadOnlyCommitHasAUniqueTimestamp` and the two tests in `leaseholder/read_timestamp_test.go` failed before the fix. The history checker now compares
all commits, and failed three of the first nine simulation seeds without the fix. The finder's script had about 19% duplicates in each of four runs before, and none in four after.

**Cost.** On a key with a stream of adds, a transaction's second wait also covers the locks taken between the awaited commit and the news of it.
The script's throughput varied more between runs than between the builds.
