# The test of an interrupted export failed under nohup

**Found by** a model that ran the tests on a loaded machine, once.

**Symptom.** `TestInterruptedExportReleasesItsHistoryHold` waited 3 minutes for a hold to end.

**Cause.** An export that inherits an ignored `SIGHUP` keeps running, as it should. Under `nohup`, the test passed that disposition on, and failed with the same symptom.
How the first run was started is not recorded. The first guesses were a failed release and the priority of placement over holds.

**Fix.** The test handles `SIGHUP`, so its children get the default action. It now passes under `nohup`. The product is unchanged.
