# A read-only commit can share its timestamp

**Open.** Found by a model that wrote none of the code, testing transactions on real processes.

**Symptom.** Beside adds to three keys, 1,089 of 6,002 commits repeated a timestamp. No read was wrong, and no two writers shared one.

**Cause.** A transaction without operations commits at the timestamp of its reads. The second round of a read uses the commit timestamp of the newest version that the first found.

**Options.** These were rejected by reading the code; none was built.

- Validate the reads at a new timestamp during the commit. A transaction that reads a busy fee account would then conflict in every attempt.
- Choose an unused timestamp at which the reads hold. After a second round, that interval is a single timestamp, and it is the writer's.
- Serve every read of a transaction at a timestamp that its coordinator has issued. That would work. But a coordinator does not know that a transaction
  will only read, so every read of a recently written key would take a second round and wait for later locks, also while it holds a contended key.

**Test.** `TestReadOnlyCommitHasAUniqueTimestamp` is an expected failure.
