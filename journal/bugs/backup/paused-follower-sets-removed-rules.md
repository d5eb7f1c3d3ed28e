# A paused follower set removed expiry rules on the promoted cluster

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

Each attempt to set a rule read a fresh directory version, and only a poll ended a superseded process. A follower that resumed after the opening set
rules that the operator had removed.

## Fix

Each edit carries the version of a `GetRestore` that shows its own restore, read before a check of the progress row. The opening records a command for
the settings and the rules, so the node refuses every earlier version. The last edit of a restore has no effect, and supersedes those of a process
with an older limit.

## Test

`TestPausedProcessChangesNoRuleOrSetting`, and the paused commands of `TestRandomRecoveriesEqualTheSource`.

## Cost

Two more requests per rule.
