# A stream of rows that its source restarted skipped rows

**Found by** a model that wrote none of the code, testing repair on real processes.

**Symptom.** The receiver of a rate-limited move was paused ten times for 0.8 s. Its finished replica lacked 78 of 10,000 rows, and reported those keys as absent.

**Cause.** A receiver repeats its latest request as a probe. A source that had dropped the stream took a repeated first request for a new stream, under the same ID, and
read it from a later view of its store. Garbage had been collected meanwhile, so its first chunk ended at a later key. The receiver ignored that chunk as a duplicate, and accepted the second.

**Fix.** Each chunk names its exporter. The receiver ends a stream whose exporter changes, and starts another.

**Rejected.** Omitting the row request from probes once the first chunk has arrived. An earlier probe can still be in transit, as in one case of the test.

**Elsewhere.** Only a leader starts a stream of state, always under a new ID. Moves, repairs and handovers share the corrected code.

**Test.** Both cases of `TestRowStreamThatItsSourceRestartedSkipsNoRow` end with different replicas without the fix. The finder's script exits 0 with both of its faults.

**Cost.** Up to 10 bytes per chunk, and one chunk is copied again.
