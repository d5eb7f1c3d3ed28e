# `parakv dev` kept the feed off after an interrupted first start

**Found by** a model that wrote none of the code, following the guides as a new user.

**Symptom.** After SIGTERM within 0.4 s of the first start, every later start of that directory served with the change feed off.
SIGHUP left the temporary directory behind.

**Cause.** The feed was enabled after the initialization, and only by the start that had initialized. Nothing handled SIGHUP.

**Fix.** Every start reads the setting, and enables a feed that is off. SIGHUP stops the cluster as SIGTERM does, except under
`nohup`.

**Test.** `TestDevEnablesTheFeedAfterAnInterruptedFirstStart` and `TestDevDeletesItsTemporaryDataAtAHangup`.

**Cost and limits.** A feed that was turned off on purpose is on again after a restart.
