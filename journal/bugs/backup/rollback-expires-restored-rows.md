# A rollback to v0.1.1 expired restored rows early

**Found by** the model that fixed [the ages of restored rows](restore-counts-its-delay-as-age.md), which left it as a known issue.

## Symptom and cause

A standby of v0.1.2 was promoted 40 s after its last commit, with a rule of 40 s, and returned to v0.1.1. That release ignores the stored
age, and deleted an idempotency key with nearly its whole life left. The restore checked only that no node ran v0.1.1 at that moment.

## Fix

No binary of v0.1 opens a cluster at version 2. So at version 1, a node refuses every change after which the cutoffs of the two releases differ:
the opening of a cluster with rules, and a new or shorter rule within its age of the opening. That also covers `--skip-settings` and the commands
of earlier releases. The command reads the cluster version for nodes of v0.1, which replaces its call to every node and the 2 s that a silent one
added to a promotion. A follower warns at its start, and keeps following.

Rejected: `promote` could finalize by itself, but that removes the way back without an operator's decision, and needs every node.

## Test

`TestRestoredRowsGetNoRuleWhileTheClusterCanReturnToAReleaseThatIgnoresTheirAge` fails without either check.
`TestCutoffOfTheEarlierReleaseKeepsRestoredRows` was the expected failure. It now requires a refusal exactly while the cutoff of v0.1.1 is too high.

On processes, a standby that v0.1.1 had created lost the row as above. With the fix, `promote` failed, and succeeded after `upgrade finalize` on the
closed cluster. v0.1.1 then did not start, and the row stayed.

## Cost

A standby from v0.1 must be finalized before a promotion with rules, which needs all its nodes. Otherwise `--skip-settings` opens it without them.
A cluster that v0.1.2 has already opened keeps the risk until it is finalized, or its longest rule's age has passed.
