# Later large writes kept a stalled leader

**Found by** a model that examined [the allowance for large entries](large-commit-on-slow-link-deposes-leaders.md).

**Symptom.** A leader whose frames were lost kept its lease for as long as writes of over 1 MiB/s arrived, up to 32 s.

**Cause.** Every uncommitted large entry raised the allowance, also one that was queued behind the awaited message.

**Fix.** The allowance changes only with progress: when the loop's oldest wait ends, or a large entry commits.

**Tests.** `TestLaterLargeWritesDoNotDelayTheReplacementOfAStalledLeader` failed before. `TestGrowingBacklogOnASlowLinkDeposesNoLeader` guards against a false alarm.

**Limit.** The entries that are uncommitted when the stall begins still add 1 s per MiB.
