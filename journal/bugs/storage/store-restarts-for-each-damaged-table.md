# The store restarted for each damaged table

**Found by** an earlier audit, and shown again at dec039d by a model that wrote none of the code.

**Symptom.** With one flipped bit in each of 30 tables, a node opened its store 9 and 12 times.

**Cause.** A failed read was permanent for the store. The server closed it, repaired the one table that the error named, and opened it again.

**Fix.** The read that finds damage repairs that table and reads again. The store fails only if that does not help.
Pages that the disk cannot read (`EIO`) count as damaged sectors, and are rewritten too.

**Rejected.** Checking all tables while the store is closed would take a large node's vote for minutes. More unreadable pages than
the parity corrects ended the process, until [a later fix](unreadable-table-ends-node-at-each-start.md): a brief failure of shared storage would otherwise make all nodes give up their rows for good.

**Cost.** That read, which may be on an event loop, waits for a read of the whole table and a sync.

**Tests.** `TestReadsRepairManyTablesWithoutAFailureOfTheStore` and `TestUnreadablePagesAreRewrittenFromTheParity`.
`TestBitErrorIsHarmlessOrRepaired` no longer allows any failure. The finder's script exits 0, with one open of the store.
