# A degraded group without ranges counted as healthy

**Found by** a model that wrote none of the code, as a lead while it tested the operator's tools.

## Symptom and cause

`status` said `healthy` while it listed under-replicated groups, because its problems counted ranges and those groups had none.

## Fix

Any degraded group is a problem, if there is no other.

## Test

`TestDegradedGroupWithoutRangesIsAProblem` found no problem before the fix.

## Cost

A cluster is unhealthy while a new group elects its first leader.
