# An unreadable table ended its node at each start

Found by the model that wrote [the repair of unreadable pages](store-restarts-for-each-damaged-table.md), which left it as a limit.

**Symptom.** With more `EIO` pages in a table than its parity corrects, the first read or merge of it ended the process, until an operator deleted the table.

**Cause.** `EIO` never counted as damage, because an outage of shared storage must not make all nodes give up their rows.

**Fix.** The node closes its store and tries the repair ten times, a second apart. Before each attempt it writes, syncs and reads another file. It becomes log-only if only the table keeps failing, and exits if the disk fails too.

**Failed attempt.** The first version took a rewrite from the parity for a success. The parity of a small table covers all of it, so with sectors that stayed unreadable the store reopened forever.

**Tests.** `TestNodeWithAnUnreadableTableKeepsVoting` and `TestUnreadableTableIsCorruptOnlyIfItStaysSoOnAWorkingDisk`.

**Cost.** The node does not vote for those 10 s. The page cache may answer the read of the other file, so a disk that fails all reads for 10 s, but no write, costs the node its rows.
