# Short interruptions restarted a stream of rows

**Found by** a model that read the open cases of [catch-up.md](../../replication/catch-up.md#not-solved), and ran this one in the simulation and on real processes.

**Symptom.** A decommission that copies 9 MB at 1 MiB/s took 18 s. With the receiver paused for 0.5 s after every 3 s, it had not finished after 70 s.

**Cause.** Both ends dropped a stream as soon as they suspected the other, which takes 250 ms of silence or one lost connection. The next stream starts at the first key.

**Fix.** A stream of rows waits for a suspected peer for half as long as it has run, up to 5 s. Its probes already recover lost messages. The same decommission takes 21 s.

**Cost.** If a source really dies, the next is asked up to 5 s later. A group whose two remaining replicas both lack rows is unavailable for that much longer.

**Test.** `TestRowStreamOutlastsShortInterruptions` failed before, for lost connections, partitions and pauses.

**Open.** A restart of either end, or a longer silence, still discards the progress: `TestRowStreamContinuesAfterRestarts` is the expected failure. A cursor was not built. It would join
rows from two views of the store, between which the source may have collected versions or applied a handover, and a mistake there loses rows.
