# A full log-only replica kept growing

**Found by** a model that reviewed [the limit on retained entries](../recovery/log-only-replica-truncates-second-copy.md).

**How it showed.** In the simulation, with one voter log-only and another stopped, 100 commits without writes added at least 100 retained entries after writes had stopped.
On three processes with 512 MiB of `--memory-bytes`, a minute of such commits on 500-byte keys raised the log-only node to 1.0 GB of resident memory.

**Cause.** The limit refused only writes. Aborts, fences, validations of reads and the outcomes of commits without writes are entries too.

**Fix.** The leader counts what it proposes while a voter blocks writes. Beyond the other half of the budget, the log is exhausted: only transactions with state in the
group get further commands. For any other, the leaseholder reports the outcome once its lease is past the transaction's deadline, by the rule that read-only inspections already used.
A coordinator whose commit waits in that way fails further commits with their record in that group at once.

The test of an outcome query found a second bug: a coordinator repeated an unanswerable query past the request's deadline, as long as each attempt had a prompt response.

| Option | Why not |
|---|---|
| Drop the oldest entries | They are the second copy of acknowledged commits |
| The replica refuses appends | The membership change of the repair needs its acknowledgement |
| The group stops serving | Reads would stop long before the memory is used up |
| Omit every entry from the first limit on | Each refused transfer would lock its other keys until its deadline, also in a short outage |

**Tests.** `TestFullLogOnlyReplicaRetainsNoFurtherEntries` was the expected failure. `TestExhaustedLogEndsTransactionsWithoutEntries` covers each source of entries,
and `TestExhaustedLogReportsNoAbortBeforeTheDeadline` the missing fence.

**Cost.** With an exhausted log, commits without writes fail too. In the run above, that began after 90,000 of them. The node stayed below 210 MB, and gets continued.
A transaction that needs an abort or a fence in that group stays undecided until its deadline,
and keeps its locks in other groups until then.

**Limit.** The count belongs to a leader's term and event loop. Each election starts it again, and a log-only node gets up to one budget from each node that leads its groups.
