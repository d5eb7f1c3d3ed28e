# Contradictions in the manual of v0.1.1

A model that wrote none of the code listed the promises of v0.1.1, with the pages that contradicted each other and the bounds that edits had dropped. Each was compared with the code again after v0.2.0.

| Contradiction | State |
|---|---|
| The known issues claimed to be complete, and lacked 14 caveats of the guides | The bugs among them are fixed or listed. The rest are documented properties, such as unencrypted backups and a promotion that does not fence its source |
| Added nodes, the remedy for a full disk, could fill the old disks | Fixed: merges size their writes by the free space |
| A "complete rollback" to v0.1.0 ends a restored cluster's check of feed positions | The upgrade guide says so. All three clients send the cluster's ID |
| A failover or restart aged rows that must not be deleted early | Fixed: steps add no age. The guide names the remaining case, a clock error while all nodes are down |
| A restore could bring back a removed expiry rule | Fixed: it has only the rules that are known to have held |
| A refused commit "did not commit", but may be `AMBIGUOUS` | The security guide says so |
| Overload causes no ambiguity, and a later read is final, each with an exception elsewhere | The client guide links both exceptions |
| The `grpcurl` example could not succeed | It is a read |
| `init` takes "the" settings, and a restore compares "the result" | The guide names the three settings, and the help says that the snapshot is compared |
| A failover takes "about a second", but up to 1.4 s | The operations guide has both bounds |
| Bulk work has a bounded share, but very large gets leave it | The rule names that exception |
| The README's machines and store were selected | The benchmark page has the selection |

| Dropped bound | State |
|---|---|
| The time bounds of the scripted races | They hold in virtual time, and stay beside their tests. The guarantees state the bounds of a failover |
| A backup's permissions, the hold of a killed export, the file and offset of damage, and the guarantees beside bulk commands | Restored |
| Moves start 3 s after a join, and a restart replays a bounded log | Restored, as the interval of the checkpoints |
| A restart steps cluster time by at most 750 ms | Obsolete: a node that restarts at once waits instead |
| Nodes stop 10% before a deadline, and overload is retried at most 12 times | Restored |
| The formula of the minimum commit timeout | Left out, because each error has the current value |
| A restore that ends while closing reopens the cluster after 5 s | Not checked, and not restored |
