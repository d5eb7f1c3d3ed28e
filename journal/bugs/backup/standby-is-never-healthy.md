# The procedures for restarts failed on a standby

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

`status` reported a closed cluster as a problem, so `--wait-healthy` never succeeded.

## Fix

The replay stage is a state. The command asks `GetRestore` for it, which nodes of v0.1.1 answer too, so such a standby can be upgraded. That call now
needs only the role monitor.

## Test

`TestRunbooksGiveEachAcknowledgedTransferExactlyOnce` waits for a healthy standby.
