# Independent tests of v0.1.1 and of its fixes

Each tester was a model that had written none of the code. It read the promises and the code, and showed each find on unchanged
binaries as separate processes, with a control run. The bugs have their own entries in the [journal of bugs](../bugs/README.md).

## v0.1.1

| Part | Finds | What held |
|---|---|---|
| The core | None | 349,000 recorded calls under power losses that dropped unsynced sectors, on ext4, xfs and btrfs. 868,492 operations on both sides of the size limits |
| Clients | 5: two clients and the Go client's own calls reached another cluster, a Python deadlock, a feed that blocked commits behind HAProxy, and a truncated line of `changes` | 72,151 calls under 90 faults |
| Operator's tools | 2: catch-ups deleted the last copy of an unresolved row, and a standby was stuck after a power loss | 111 backups, 145 exports and 43 restores through 95 power losses of the backup's machine |

## The fixes

**The fixes had 18 regressions. Six could answer wrongly: two in copies, and four in the cutoff of `delete-span`.** Their own tests and the original scripts had passed.

| Part | Regressions | Older bugs | What held |
|---|---|---|---|
| Copies | 5: a catch-up took a deleted row from its reference, a rollback served an unchecked copy, two unchecked copies made a group unavailable, a comparison with v0.1.1 never ended, and a table with foreign parity ended its node | | 403,000 calls under 69 faults, half with mixed releases |
| Backups | 2: a zone outage dropped the rules of some segments, and `--at` omitted unchanged rules after an upgrade | 2: a backup across an abandonment, and early expiry after a rollback | 73 restores and promotions under 291 faults |
| Clients and access | 6: `delete-span` left earlier rows, two collapses of the TypeScript queue, two faults of Python's TLS, and the refusal of a proxy without the role `node`, which is intended | | 86,500 commits under 37 faults |
| Cancellation, expiry and load | 1: the cutoff of `delete-span` again, after failovers | 2: that cutoff after a clock step, and a step that a restart forgot | 1.1 million calls under 107 faults, apart from that cutoff. 2,821 cancellations |
| Merges, and the second fixes of copies and restores | | 2: an abandonment while a node runs v0.1.1 | 165,000 calls under 24 faults |
| The second fixes of deletions and clients | 2: that cutoff beside an isolated node, directly and behind a proxy | 3: that cutoff after a long wait, the steps of failovers, and a crash of Python at its exit | 302,053 calls under 81 faults, over half with mixed releases |
| The second fixes of TypeScript and Python | 2, in TypeScript's shared backoff | 1, still open: Python behind a host name with two silent addresses | |

## Changed tests

The testers also compared each changed test with its earlier form.

| Test | Verdict | Result |
|---|---|---|
| The pages of `ListRanges` | Weaker: nothing checked `next_start` | A new test does |
| The Go driver of the conformance suite | Weaker: a failed `Connect` could pass as an expected error | Only the cases of refused servers accept it |
| The simulation after an abandonment | Weaker: it excused any expired history, and did not check the first run of a repeated seed | Every seed's history is checked again |
| The cutoff of a deletion in an outage | Weaker than its first form: it accepts the refusal, which occurred in none of 10 runs | Kept. The unit test requires the margin again |
| The recovery of the conflict limit | Allows 3 s instead of 2 | Kept: it tests another rule |
| `GetRestore` for the role `monitor`, a server's certificate without a role, and a rule that is set after `--at` | They follow a changed promise | Kept |
| The seeds with large values | As strict, but only 3 of 24 catch the use after free | A direct test catches it in every run |

## Leads without a result

- On v0.1.1 with starved cores, about 20 groups without ranges stayed unavailable for 40 s during a rebuild, and three commits were ambiguous.
- 29 contended transactions with hundreds of steps timed out, with definite errors.
- A clock step was lost when all nodes died within 160 ms of it, so rows lasted 6.4 s instead of 8. Four more runs did not repeat it.
- A standby once had a rule of 1 hour where 2 were expected. That checker used wall time, and 21 further restores were right.
- Restored ages ignore the source's own earlier restore if a longer rule is set later. This is from reading.
- Scans timed out for 50 s in one run with faults on saturated cores.
