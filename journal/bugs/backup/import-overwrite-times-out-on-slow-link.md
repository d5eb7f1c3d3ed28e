# `import --overwrite` timed out on a slow link

Found by a model that wrote none of the code, testing the fixes of the operator's tools.

**Symptom.** Over 20 Mbit/s, an overwrite of values of 80 kB failed without writing a row.

**Cause.** [Reading the old values in a transaction](import-overwrite-misses-duplicate-key.md) introduced it. Their download exceeded the idle timeout of 5 s.

**Fix.** A job's transactions have `--timeout` as their total and idle timeouts. Heartbeats still end those of a dead job, so that has no cost.

**Test.** `TestTransactionOfAJobMayBeIdleForItsRequestTimeout` failed before. The finder's script passes.
