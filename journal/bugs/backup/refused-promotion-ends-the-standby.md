# A promotion that the cluster version refused still ended the standby

**Found by** a model that wrote none of the code, testing [the refusal of expiry rules at version 1](rollback-expires-restored-rows.md).

**Symptoms.** After the refusal, the follower exited. Once the standby was finalized, a restarted follower opened it beside the primary, and a later
`promote` exited with 0 and 1 of 3 transfers. A follower of v0.1.2 instead wrote the rules. With a node down, neither `upgrade finalize` nor
`promote --skip-settings` then succeeded, and no message named `expiry remove`.

**Cause.** `promote` stored its limit before it checked the version. `restore --until` on a standby had the same mistake, and so had
`--skip-settings` on a cluster with rules of its own.

**Fix.** These commands first check the rules that the opening would have: those of the backup's end and of the standby's position, or with `--skip-settings` the
cluster's own. The refusal of its own rules names `parakv expiry remove`. So a standby with a majority can always open without rules, which deletes no row.

**Tests.** `TestOpeningThatTheClusterVersionRefusesLeavesAStandby` and `TestUnfinalizedStandbyOpensAfterTheRemovalOfItsOwnRule` fail without the check.
On processes, the follower continues and the later promotion has all 3 transfers. With a node down and a follower of v0.1.2, `--skip-settings` opens the standby.

**Limits.** `promote` of v0.1.2 has no such check. The check also refuses a timestamp without rules if the backup's end or the standby's position has one.
