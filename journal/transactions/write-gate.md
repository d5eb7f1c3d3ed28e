# One write gate per group

## Problem

Five rules at a leaseholder refused writes for lack of space. A coordinator predicted them in three ways, because the abort of a staged transaction needs an entry
in a group that has no space for one:

| Prediction | Source | Gap |
|---|---|---|
| Full disks | The heartbeats that this node happened to get | Most nodes share no group with the full ones, and so staged every refused commit |
| A full log | An earlier refusal, repeated for 5 s | The [first transfer of each loop](../bugs/storage/exhausted-log-locks-healthy-groups.md) kept its locks in healthy groups until its deadline |
| An exhausted log | A Decide that was told to wait | The same |

The first also had its own rule for a majority, which differed from the leader's: it ignored suspended followers and joint configurations.

## Options

| Option | Verdict |
|---|---|
| The gate in each response | The first commit still learns it too late |
| The gate in the directory | Needs the system group, whose disks may be the full ones |
| Three states: open, deletes only, closed | A full disk serves commits that change no key, and a full log serves those but no deletes. Three states would refuse one or the other |
| **A set of refused classes with a cause, which the leader reports to all nodes** | Chosen |

The classes are puts, other locks, validations, and outcomes without writes. A command that ends an admitted transaction has none. An open gate sends nothing, and costs a
commit the check of an empty map.

A report expires after 1 s, so a dead leader refuses nothing for longer. A gate whose report has expired, or that only a refusal has revealed, is unknown. Commits to that group take
two rounds until one succeeds. Followers forward the report of a full log, for a coordinator that reaches the leader only through them.

The 3 s for which writes wait for a transient shortage now start with the shortage, and not with its first write. Under a lasting shortage, a delete is therefore refused at once.
Before, periods of waiting and of refusal alternated.

`availability.go` stays: a group without a leader has nobody to compute a gate.

## Reserving space at admission

**Not built, so the five disk states remain.** A group that refuses puts already reserves space for its locks. The plan was to do so on every disk, and it failed on paper:

- The share of a group is an eighth of the free space divided by the node's groups. With 200 groups and 20 GB free, that refuses a transaction of 13 MB on a healthy disk.
- One budget per node needs a round trip to each follower before a Prepare, or leaders that overcommit it together.
- A reservation on every voter lets one full disk refuse writes. One on a majority leaves the third voter as it is today.
- The rows of snapshots and the outputs of merges pass no admission. [An earlier accounting](../bugs/storage/large-deletes-exit-one-full-node.md) of held locks was undone for three worse bugs.

## Known issues

| Issue | State |
|---|---|
| The first transfer to an exhausted log locks its healthy keys | Closed by the reports |
| Rolled-back locks can keep a disk full | Closed. A node with a full disk starts a checkpoint once a group has half as many locks as its large stored one. I first thought of comparing bytes, but markers and retained entries count in those, so checkpoints could repeat without end |
| Large deletes can end a node with a small full disk | Stays. The disk is not yet full when the locks are admitted, so it needs the reservation above |
| A group waits for a voter without space for its locks | Stays. The locks were admitted by a majority that later lost a member. Only a reservation on every voter prevents that |
| A quarantine that may hold a last copy can take the space of its rebuild | Stays. Deleting what may be the last copy of a row is an operator's decision |
| Deletes are refused on critical disks | Stays. A delete writes a version and an outcome before it frees anything, so some limit must refuse it |
| A disk with less than 4 MiB free reclaims no rows | Stays. A merge writes before it frees, whatever is admitted |
| Deletes free no space on an exhausted node that is far behind | Stays. It would have to take the missed puts before their deletes |

## Changed tests

Tests of what a leader does with a refused request now hold the reports, so that the request still reaches it. `TestCommitsToAnExhaustedLogFailAtOnce` no longer has a first commit that waits.
