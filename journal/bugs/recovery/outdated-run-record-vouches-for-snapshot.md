# An outdated run record vouched for a snapshot

**Found by** a model that wrote none of the code, trying to break the fixes for restarts.

## Symptom

A stopped node's volume got a snapshot. The node then ran once without its `CACHE_DIRECTORY`, and committed with one peer. After a restore and a reboot, it
and the third node returned the old balance.

## Cause

The shared word alone proved the second run's continuity, so that run counted at once. It left [the first run's record](run-number-guard-fails-open.md) in place,
which later matched the snapshot.

## Fix

The shared word suffices only after a run that could keep no record, which stores the word inverted. Any other start without the matching record waits for both
other voters, and they then reject the snapshot by its ancestry. Storing the record's path would not cover a cache volume that is not mounted.

## Tests

`TestSharedMemoryIsNoProofWithoutTheRecordThatTheRunWrote` served before the fix. The finder's script requires the second run's commit, which now waits, so it ends
with a failed set-up. A copy that accepts a refused commit exits with 1 at dec039d, and with 0 after the fix.

## Cost

A lasting `/dev/shm` no longer replaces a lasting `CACHE_DIRECTORY` in a container.
