# A lost row stayed missing for as long as a voter was down

**Found by** the author of the [first comparison](key-list-deletes-the-last-copy.md#reads-before-the-first-pass), as one of its limits.

**Symptom.** One store of v0.1.2 lacks a row. It and a second node start upgraded, while the third stays down. Reads returned the key as absent until the third node was back, although the second had the row.

**Cause.** A first pass needed all three voters.

**Fix.** While exactly one listed replica is suspected, a node compares and repairs the two others, once (V15). That pass sends no final verdict, so the replicas stay uncompared, and it pauses when the third returns.
Its disputes name all three voters. With only the two, a later pass took them for those of a former replica, and they needed a decision even after the key was overwritten.
The pass sends only the requests of any other, so it works beside every release.

**Tests.** `TestFirstComparisonRepairsARowWhileAVoterIsDown` and `TestFirstComparisonRefusesAnUnresolvedRowWhileAVoterIsDown` fail without the fix.
On three processes, the row was back within 8 s, also beside a node of v0.1.1 or v0.1.2.

**Cost.** If a voter is down before the first comparison has ended, each upgraded node reads the group once more. A repaired replica avoids the lease until the third voter is back or replaced.

## A pending move

A model that wrote none of the code showed the wrong answer again while a move off the stopped voter was pending. The node looked for a suspected replica in the directory, which lists the destination instead.
It now looks among the voters of its own replica first. `TestFirstComparisonRepairsARowWhileTheSourceOfAMoveIsDown` fails without that.

Another such model then stopped the whole zone, and so both nodes of the move. The pass included the learner at the first difference (V6), and stalled on it before any repair.
A pass that leaves out a voter now also leaves out a suspected learner. It sends no final verdict, so the group keeps its voters until a later pass has compared that learner.
`TestFirstComparisonRepairsARowWhileBothNodesOfAMoveAreDown` fails without that, and the finder's script passes with it.

## Why the rest has no safe fix

A read is still wrong if it precedes the pass, or if only the stopped voter has the row.

1. Take an upgrade of intact data, and one in which the leaseholder lacks the newest version of key K. A client can have written K in the second and not in the first, and the leaseholder's disk is then the same.
   So it must consult another replica, or refuse, in both.
2. The lost version may hide an older one, or be a deletion. Confirming only absent keys is therefore not enough: every get, scan, condition and add depends on it.
3. No replica is a safer leaseholder. A pass ends the marks of all three at once, and a node that was upgraded later is marked although its group was compared.
4. Two replicas can lack a row, so a confirmation needs all three. While one is down, the group either answers wrongly in the second case, or refuses every uncompared key in the first. That part is inherent.

With all three running, a leaseholder could hold each request until a pass has covered its keys. In key order that is an outage of the duration of `parakv verify` at every upgrade of intact data.
On demand, it is a disk read on three nodes for the first use of each key, within the evaluation of a commit, through a control loop that runs 16 such reads at a time. That was not built.
An operator gets the first behavior by running `parakv verify` before the clients start.
