# A backup that was resumed after a denial omitted the expiry rules

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

A node filters the rules by the caller's grant. The denied command had stored that empty list in the manifest, and the resumed one kept it. A backup
that began without the system group likewise never read its settings, and succeeded.

## Fix

The response says that it is filtered, and the backup fails before it writes a manifest. A backup without settings reads them again at the end of each
part, and exits with code 1 if it still lacks them.

## Test

`TestDeniedBackupLeavesItsLocationEmpty` and `TestBackupThatBeganWithoutTheSettingsReadsThemBeforeItsEnd`.

## Cost

Without the system group, a backup waits for it twice. Nodes of v0.1.1 do not report the filtering.
