# The recovery runbooks committed declined transfers and dropped acknowledged ones

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

They repeated every transfer of the last minute, after the clients had restarted, and took any failed condition for a survivor. A declined transfer
has no idempotency key, so it committed, and a lost one failed once its money was spent again.

## Fix

One procedure serves all three recoveries. Before the clients restart, it repeats the acknowledged transfers above `restored_through` in commit order,
and then the ambiguous ones. The former have no bounds: with them, a payment that depends on an ambiguous transfer fails, and repeating the ambiguous
ones first can spend an acknowledged payment's money.

## Test

`TestRunbooksGiveEachAcknowledgedTransferExactlyOnce` runs the commands of the manual. The original script follows the old text, so a copy with the
same transfers ran the new steps.
