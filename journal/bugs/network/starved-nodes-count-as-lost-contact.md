# Starved nodes counted as lost contact

**Found by** the model that made [the earlier fix](../transactions/saturated-cores-make-commits-ambiguous.md), at 100 busy loops per core. A model that read the client found the second cause.

**Causes.** Nodes with 1% of a core report each other as unreachable, and fail handshakes. The client took 2 s of either for lost contact.
It also measured those 2 s from the first report, whatever came between that and the next.

**Fix.** After a crash or a partition, a node answers in time or not at all. So a late ping response, or a slow handshake that received any byte, counts as contact for 10 s.
Only an uninterrupted series of reports counts as an outage.

**Measured** once each, with three nodes on two cores, 100 busy loops on each of those for about 22 s, and 500 commits/s with a 1 s timeout:
430 commits were ambiguous before, and none after. With both clients, every commit succeeded again about a second after the loops had ended.

**Tests.** `TestSeparateReportsOfAnUnavailableGroupAreNoLostContact` and `TestReportsOfANodeThatRespondsLateAreNoLostContact` failed before.
`TestHandshakeThatTimesOutIsLateOnlyIfTheNodeSentBytes` covers the handshake.

**Cost.** During a real outage beside a node that pauses, a commit is ambiguous after up to a minute instead of 2 s.

**Limit.** That minute still ends every wait, also on starved nodes. Without it, one slow node would block the callers of a lost group for good.

**Attempt to remove it.** Scripted nodes reported a lasting outage, and the client saw one late response every 8 s. A `Put` with a timeout of 1 s returned as ambiguous after 62 s, and so ended `Close`.
Without the limit, neither had returned when the run ended after 122 s, and the caller has nothing left to cancel. Starved nodes send the same reports and late responses, so
exempting them has the same effect. The limit stays, and `TestCommitWithContactIsNeverAmbiguous` is expected to fail.
