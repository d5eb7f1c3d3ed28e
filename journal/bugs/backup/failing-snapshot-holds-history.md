# A snapshot that kept failing held history for good

**Found by** a model that wrote none of the code, reading the code and the manual.

## Symptom and cause

Each attempt renewed the hold of the same timestamp, so the cluster collected nothing, and the first alert came after two days.

## Fix

A snapshot that gains no file within the resume window is replaced, and its hold is released. `ParakvSnapshotFailing` fires after 15 minutes.

## Test

`TestSnapshotThatKeepsFailingIsReplacedAndReported`.

## Cost

The window starts again with each run of the command.
