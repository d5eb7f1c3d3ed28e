# Transfers to an exhausted log locked keys of healthy groups

**Partly fixed here, and closed by [the write gate](../../transactions/write-gate.md).** Found by a model that wrote none of the code, testing [the limit on a log-only replica's entries](full-log-only-replica-keeps-growing.md), which caused it.

**Symptom.** One refused batch and its retries blocked reads of a key in a healthy group for 25 of 28 s.

**Cause.** A staged commit needs an entry to abort, which an exhausted log refuses, so it stays undecided until its deadline. The coordinator forgot the refusal seconds later, and staged the retry too.

**Fix.** An event loop remembers a group with a full or exhausted log until that group commits one of its writes. Meanwhile, commits that depend on it take two rounds, whose abort needs no entry.

**Still open.** A loop that has seen no refusal stages its first commits. The limit stays, because without it the node ran out of memory and its groups lost their majority.

**Test.** `TestTransfersToAnExhaustedLogLockNoHealthyKey` fails at its second transfer without the fix. Its first transfer is the expected failure. The finder's script exits 0.

**Cost.** After the group recovers, each loop's first commits to it take two rounds.
