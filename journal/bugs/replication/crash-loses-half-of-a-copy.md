# A crash could lose half of a copy's progress

**Found by** `TestInterruptedCopyKeepsItsProgress`, after an unrelated change made a heartbeat's report a few bytes longer.

## Symptom

A copy that was interrupted at three quarters received slightly more than 1.5 times its bytes. At v0.1.2 the test fails for 2 of 18 seeds.

## Cause

The interval between the flushes that save the progress doubled, so a crash just before one lost half of the elapsed time, and the chunks in transit.

## Fix

The interval grows by half. A copy that reaches the limit of 8 s makes 9 flushes on the way, instead of 5.

## Test

`TestInterruptedCopyKeepsItsProgress`, unchanged, passes for all 18 seeds.
