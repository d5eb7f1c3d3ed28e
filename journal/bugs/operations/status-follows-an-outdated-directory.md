# Status followed an outdated directory

**Found by** a model that wrote none of the code, as a lead while it tested the operator's tools.

## Symptom and cause

`status` and `node abandon` took the nodes from the first endpoint that responded, and the groups from the first node that was up. A node that had been absent
or isolated made them miss later nodes and replicas.

## Fix

Each sample has its node's directory version. The report takes the nodes and groups of the latest one, and samples again if the nodes differ.

## Test

`TestReportFollowsTheLatestDirectoryFromAnOutdatedEndpoint` missed a node before the fix.

## Cost

A report from an outdated endpoint can take a second window.
