# A writer could commit into a cluster that was closed for a restore

**Found by** a model that wrote none of the code, testing roles and input limits.

**Symptom.** A client with the role `writer` copied the restore's ID into its requests. It committed a row with a timestamp of
its choice, and the restore's final comparison then failed.

**Cause.** `authorizeRequest` looked only at a request's body. A reader could read the half-restored data in the same way.

**Fix.** Every request with `restore_id` needs `admin`, as `parakv restore` already does. Only multiplexed requests have that field.

**Test.** `TestRequestWithRestoreIDNeedsTheAdminRole` failed before the fix. The finder's script exits 0.

**Cost.** None.
