# A standby dropped the intact segments before a damaged one

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

A round discarded the segments that it had read when a later one failed, so `promote --skip-backup` lost up to 1,024 intact segments.

## Fix

The round ends before that segment, and the next one reports it with the last intact timestamp.

## Test

`TestStandbyReplaysEveryIntactSegmentBeforeADamagedOne`.
