# `parakvtest`, `dev` and `demo` left run records behind

**Found by** a model that wrote none of the code, following the guides as a new user.

**Symptom.** Each cluster left three files in `/var/tmp`, and `demo` three more in `/dev/shm`.

**Cause.** In-process nodes replaced the shared memory, but not the storage of run records. The supervisor of a temporary cluster
deleted only its directory.

**Fix.** In-process development nodes keep their run records in memory. The supervisor also deletes the two files of each node's
log.

**Test.** `TestClusterLeavesNoGoroutineOrFile`, which now checks `CACHE_DIRECTORY`, and `TestTemporaryClusterLeavesNoHostFile`.

**Cost and limits.** The files of a log that a node lost during the run, as by a wipe, remain.
