# A download held commits past their deadline

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Beside one `GetMany` of 15 MiB at 1 MB/s, commits with a timeout of 1 s returned after 20 s, although two other connections were idle.

**Cause.** The wait for an overdue commit ends by the cluster time of a complete frame, or on silence. A large frame in transit gives neither.

**Fix.** After 16 ticks with progress on one frame, the client's own lower bound of cluster time ends the wait, if another node is usable and has no such download. The commit then asks that node for its outcome.

**Failed attempt.** The first version accepted any other node. With downloads of over a minute on all connections, a late commit became
an ambiguous one. `TestOverdueCommitKeepsItsResponseWhileAllConnectionsDownload` fails with that version.

**Test.** `TestOverdueCommitBehindADownloadAsksAnotherNode` fails without the fix. In the finder's script, the slowest commit takes 3.1 s.

**Cost.** Such a commit loses its response. If a condition was false, the caller gets `ErrUnavailable` instead, which is definite too.

**Still open.** Small reads on that connection time out. With one endpoint, the commit still waits, and a download of 90 s made one of eight ambiguous.
`TestCommitOvertakesADownloadFromTheOnlyEndpoint` is expected to fail. It needs a second connection, which was not tried: the one for uploads caused [further bugs](large-transactions-spread-over-connections.md).

A model that attacked this fix also delayed a commit for 9 to 12 s behind 75 responses of 40 kB, whose frames carry old cluster times.
Counting such ticks would also match every busy connection, so that was rejected without a trial. `TestOverdueCommitBehindManySmallResponsesAsksAnotherNode` is expected to fail.

Another showed a wait of 20 s while all nodes of `Zone` sent downloads, because the client picks no other zone then. It came too late for an attempt.
`TestOverdueCommitLeavesAZoneWhoseConnectionsAllDownload` is expected to fail.
