# A log-only node reported readiness

**Found by** a model, as a suspicion, and confirmed on real processes by the model that fixed it.

**Symptom.** A table of one node was truncated while another node was drained, which delays the replacement. `status` showed a corrupt store and 32 under-replicated ranges, but that node exported
`parakv_ready 1`. A tool that waits for readiness would then stop a peer, which leaves one running copy of the rows and soon stops writes.

**Cause.** Readiness looked only at the log, the leaseholders and the disk space, which are all in order on a log-only node.

**Fix.** Lost rows are an obstacle to readiness. It affects only the metric, the health service `readiness` and the log.

**Test.** `TestLogOnlyNodeIsNotReadyUntilItIsRebuilt` fails without the fix. On real processes, the metric is now 0 in that state and 1 after the rebuild.

**Cost.** `ParakvNodeDown` also fires for a node that is log-only for two minutes.
