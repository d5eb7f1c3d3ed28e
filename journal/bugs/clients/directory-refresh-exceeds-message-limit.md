# A directory refresh exceeded the message limit

**Found by** a model that wrote none of the code, as a lead while it tested the operator's tools.

## Symptom and cause

A node whose known peers have all left fetches the directory from its join addresses. The probe had gRPC's default limit of 4 MiB, so larger changes
never arrived and the node never served.

## Fix

A probe has the same limit as a join.

## Test

`TestProbeReceivesDirectoryChangesAboveTheDefaultMessageLimit` got `RESOURCE_EXHAUSTED` before the fix.

## Cost

None.
