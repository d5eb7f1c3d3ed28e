# The change feed

**Problem.** Polling time-ordered keys missed 80 of 37,070 transfers, and a sequence counter capped them at 146/s.

**Design.** Replicas copy each version under (period of 66 ms, key, timestamp). A node pulls from every group, and delivers through
the lowest resolved timestamp. The alternatives below were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| When recording starts | At a log entry of its own, from the group's threshold | The cached setting: replicas would write different rows. A shared entry: pieces of a large commit are stored ahead of it |
| A handover | The later start of both groups; an empty target inherits the source's | The target's own start: every new group would look like a gap |
| Deltas behind an open add | Their sums are served from memory once the add's timestamp is raised | Resolving below them: one open add would stall the feed |
| Keyspace | That of the format 2 markers, below their keys | A new first byte: it would sort within the upper tier |
| Where the merge runs | On a node, outside its loops | In each client: other languages would need routing |

**Evidence.** 200 new simulation seeds passed, 160 of them with consumers: 58,967 delivered transactions, 4,423 restarts and 712 reported gaps
under short or toggled retentions.

**At 50,000 transfers/s** the lag's p99 was 135 to 140 ms, but the transfers' p99 rose from 12 to 14 ms to 20 to 27 ms, against a target of 20%.
CPU time rose by only 12%, so the suspects were bursts and garbage: all groups answered at the same instant every 50 ms, the merging node allocated each
change's message, and the client three objects per change. The groups are now read in 16 phases, the node reuses its messages, and the client allocates
twice per transaction. These were measured only together, with 3 nodes on 3 busy cores at 6,000/s: the transfers' p99 went from 23.4, 20.3 and 24.6 ms to
20.1, 17.5 and 21.3, the lag's p50 rose by 8 to 12 ms, and its p99 and the nodes' CPU time did not change. Not tried: a period of 66 ms is read
about 2.3 times by polls 50 ms apart, and the share of the recording itself in the cost is unknown.

**A false violation.** The `overload` scenario reported an unexpected transaction in the feed. It runs the benchmark beside the recorded load,
and the history has none of the benchmark's commits. Ignoring unknown transactions, or selecting only the recorded keys, would have hidden
invented ones and left the overload itself unchecked. Instead `workload.FeedAudit` compares each transaction with a key of a benchmark run
against that run's acknowledged commits, and every other one must still be in the history.

**Large transactions.** A page first held a group's whole part of a transaction, so one peer message could have 16 MiB, and every group's
buffer as much. A page now ends at any change, and the next read continues after that key. Only the transaction that follows the delivered
position may exceed its group's buffer. Giving its reads a whole piece at once was rejected: during a catch-up nearly every page ends within
some transfer, so each of 20,000 groups would come to buffer a piece. Their size doubles instead. Each continuation passes over its period's keys again, but copies no value outside its page.
