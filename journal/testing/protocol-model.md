# The protocol model

## Problem

The commit and lease protocols were first checked as designs, and the code then departed from them: an abort keeps no
record, the coordinator aborts through the record even when every write may have landed, epochs are not synced, and
ceilings travel as the clock in each frame header instead of in votes. Seeded simulation samples interleavings of the
code. Nothing visited all interleavings of the protocol that was actually built.

## Tool: options

Decided by reasoning; only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Spin or TLC | Partial-order or symmetry reduction for free, but another language and toolchain for anyone who changes the protocol |
| Search over the production state machines | No drift from the code, but their state includes Pebble, maps and closures, so it can be neither copied nor hashed cheaply |
| **Breadth-first search over small Go structs** | Chosen. Runs under `go test`; a state is a comparable value, so a step is a struct copy. About 200,000 states/s per core |

The price is drift. Model functions name the function that they mirror, and spec/README.md maps each rule to its code.

## Keeping the state space small

The budget was one minute on two cores. These were designed in from the start, so their separate gains are unmeasured.

- **The network is the set of requests ever sent.** Loss, duplication and reordering need no counters and have no bound.
- **Responses are not state.** One is delivered with the step that produces it, or never.
- **Fences need no sender.** Recovery is meant to be safe at any time, so any group may be fenced at any time.
- **One bound on unapplied entries for all groups.** Leader changes, crashes and recoveries are then unbounded.
- **Leases use one bit per timestamp**: below the read or not.

Measured growth, from a parallel commit with one pipelined write, one recovery and two entries (474,341 states): a second
recovery gives 2,617,107, and a third write 1,333,479. Symmetry between recoveries would save at most half, and would
make traces rename them from step to step, so it is not used.

A network that never forgets makes "a final state is reachable" almost vacuous: a lost `Cleanup` could always arrive
after all. So steps are marked as faults, and the final state must be reachable without them. Omitting either sweep
rule fails that check, which shows that it has force.

## What failed

- **Leases with two terms, two campaigns, two restarts, a transfer and a read** passed the limit of 4 million states.
  The default run has three smaller configurations instead.
- **Three terms with a restart, a transfer and a read together** did not finish in eight minutes once the false
  counterexample below was gone. `-large` has each pair of the three instead.
- **Three groups with two recoveries and two entries** was stopped unfinished after about five minutes, at 15 GB.
- **A false counterexample, found only with `-large`**, after 25 million states. I had left the clock off appends,
  guessing that only votes and `MsgTimeoutNow` need it. Node 0 serves a read with node 1's promise and then elects
  node 2. An append of node 2 replaces node 1's support of node 0, without the promise expiring. Node 2 restarts, which
  forgets the clock that node 0's vote gave it, and elects node 1, whose clock is still below the read. In the code the
  append's frame carries node 2's clock. That is now the rule `observeClockOfAppend`. The lesson: all three default
  configurations passed, because the sequence needs two elections, a restart and a read together. Run `-large` after
  changing the lease protocol; its configuration with a restart and a read contains this sequence.
- **A wrong guess about adds.** I expected that omitting the clock advance at resolution would first break exact reads.
  It first breaks a bound: a debit relies on a resolved credit and commits below it.

## Findings

No violation of the implemented protocol was found within the bounds, and each of the 56 rules has a counterexample when
it is omitted. Some rules matter for reasons that the code does not make obvious.

- **The clock in the frame header is a safety mechanism on four kinds of message.** A follower's support ends in four
  ways. Only expiry and restart advance its clock to the ceiling. An early release by a vote request or `MsgTimeoutNow`,
  and an append from a newer leader, rely on the frame's clock alone. Even a pre-vote needs it: a deposed leader's
  pre-vote releases its follower, which may then vote for a third node. A transport that relays Raft messages or omits
  the header would break leases silently.
- **Aborting a transaction whose writes have all landed is safe only because a commit needs an existing record.** The
  coordinator's abort deletes STAGING. A recovery that read STAGING earlier finds every write landed and proposes a
  commit. `applyDecide` ignores it, and the recovery must report the record's answer instead of its own. So "record and
  writes are replicated" does not imply committed; it does once the coordinator has seen every acknowledgement.
- **Treating a lock of an expired transaction as aborted rests on four rules**: `listLockGroups`,
  `confirmAppliedResolve`, `cleanUpAfterResolution` and `retainRecordPastExpiry`. Without any one, a committed write is
  discarded, but only after the retention period, which is 24 hours by default. Tests with default settings cannot see it.

## Direct acknowledgement

A follower's answer to a Prepare came after the first three models, and the commit model still answered only at apply.

**A fourth model instead of a larger commit model.** The commit model has no replicas, and adding three logs per group
would multiply its 2.6 million states. So `spec/delegation` checks that an acknowledged entry survives, and the commit
model assumes it: an entry may now be committed and acknowledged before it is applied. That adds 0.1% to 2.8% of states
in the default configurations and no violation. The new orders are a Decide, Query or Inspect that reaches a leaseholder
before it has applied the acknowledged write. They are safe because each is answered behind that write in the log.

**The first version was too large.** Every node had unsynced state and could enter any term, and a Prepare could be
proposed in the last term. Four reductions were made together, so their separate gains are unmeasured: only the local
replica holds unsynced appends, only it enters a term without a leader, the applied configuration is never durable, and
the last term has no Prepare.

| Configuration | Before | After |
|---|---|---|
| 3 voters, 3 terms, 1 entry | 145,270 | 24,289 |
| 3 voters, 2 terms, 3 entries | over 4 million | 527,937 |
| 3 then 2 voters | 2,656,997 | 274,206 |
| 3 then 4 voters, the learner local | over 4 million | 2,674,068 |

**Findings.**

- **"Same term" is four rules.** The delegation's term, the pending delegations, the synced index and a sync that ends
  after the term did are checked in three functions, and each has its own counterexample. The last two need three terms.
- **Two of four voters are unsafe only because of stale configurations.** Two nodes intersect every three of four, so the
  limit of three voters looks unnecessary. But a follower that has not applied the promotion still elects with two of the
  old three, and those can be the two that lack the entry.
- **The check of `proposedVoters` is not needed for one change.** Two of at most three voters intersect every majority of
  a configuration that differs by one node. The model therefore omits the check, and the property holds. The code keeps
  it: sequences of changes are not modelled, and it costs one round trip only while a change is unapplied.
