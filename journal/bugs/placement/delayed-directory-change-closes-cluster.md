# A delayed directory change closed a cluster in use

**Found by** the model that fixed [the delayed request](../backup/delayed-restore-request-closes-cluster.md), in the simulation.

**Symptom and cause.** A node found the cluster empty, and its change reached the system group after `restore` had ended and clients had written. They were refused until `restore --abandon`.

**Fix.** The leaseholder proposes no closing past its sender's deadline. That does not cover an entry that commits late, so a closing is also provisional: the node confirms it with a second change
while its caller still waits, and the leaseholder reverts it after 5 s otherwise. Both changes need the same directory version, and the restore writes only after the confirmation.
`GetRestore` omits a provisional closing, so no command takes it for a restore to resume.

| Rejected | Why |
|---|---|
| A deadline on every change | On a link slower than the deadline, no repair would ever be proposed |
| A first change without effect | The second could be delayed in the same way |

**Tests.** Each of the five in `hazards/delayed_restore_test.go` failed with its part of the fix removed.

**Cost.** A restore takes one more directory change and flush. `UpdateDirectory` has one more field. A closing that commits late still refuses clients, retryably, for about 5 s, or for as long as the system group then lacks a majority.
