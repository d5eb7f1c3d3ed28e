# A rejected copy cost the original its vote

**Found by** a model that wrote none of the code, testing the operator's tools.

## Symptom

A copy of a running node's data directory was started on the same machine, and exited with an identity conflict. At its next restart, the intact original
reported `log_changed` and waited for a node that was down.

## Cause

The server opened the node before it checked its zone and identity. Opening replaces the shared word and the run record, which are named by the log's ID
and so are common to both directories.

## Fix

The check needs only the node's ID and directory, which it reads from the store. It precedes the opening of the log, so a rejected process records no run.

## Test

`TestOriginalCountsAtOnceAfterItsCopyWasRejected` waited for the stopped node before the fix. The finder's script exits with 0.

## Cost

The store's directory is read twice per start.
