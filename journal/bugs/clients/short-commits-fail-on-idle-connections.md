# Short commits failed on idle connections of the Go client

**Found by** models that wrote none of the code, checking the [fix for slewed clocks](slewed-clock-lets-a-commit-land-late.md). No release had the bug.

**Symptom.** After idle times of up to 2.5 s, 26 of 80 commits with a timeout of 50 ms failed as unavailable, and none with v0.2.1's client. Python and TypeScript were unaffected.

**Cause.** A connection's bound of cluster time falls behind by 10% of the time since its last frame, which is up to 50 ms between idle pings. The commit's deadline was earlier by as much.
A retry goes to another node, whose connection was as idle.

**Fix.** As in the other clients, a commit or a first step renews a bound that is older than its remaining timeout. It pings, and waits for at most a quarter of that timeout.

**Rejected.** A ping every 100 ms (`67f9b8ce5`) restored the commits with 50 ms, but costs five times the idle frames, and by calculation its lag of 10 ms is too much for 35 ms.

**Test.** `TestShortCommitOnAnIdleConnectionHasTheMinimumTimeout` failed without the fix. On three processes with their data in memory, all 80 commits then succeeded with each of 35, 40, 50 and 100 ms.
v0.2.1's client committed 57 with 35 ms. With 20 ms, no client of either release commits, because that is `min_commit_timeout`.

**Cost.** One more round trip for a commit whose timeout is below the idle time of its connection, and so below about 500 ms.

## With a round trip of 10 ms or more

**Found by** a model that wrote none of the code, testing that fix. With a round trip of 30 ms and a timeout of 150 ms, 47% of such commits still failed, and none with v0.2.1's client.
The ping could not return within its wait, so a commit lost the wait and kept the old bound.

**Fix.** The rejected idle ping is back, after two quiet ticks, which is about every 75 ms. A commit waits for a ping of its own only if that gains more than its round trip.
Neither suffices alone: the idle ping fails the test of 35 ms. After three ticks, 43% still failed at 30 and 100 ms.

**Test.** `TestClockOfAnIdleConnectionLagsByAtMost10Milliseconds` failed without it, and the finder's script passes.

**Cost.** An idle connection exchanges about 13 empty frames per second instead of 2. Timeouts near the minimum still fail more often than with v0.2.1's client, because a commit has 90% of them.
One run each, side by side on a loaded machine:

| Round trip, timeout | Failed | With v0.2.1's client |
|---|--:|--:|
| 1 ms, 40 ms | 100% | 93% |
| 1 ms, 50 ms | 52% | 37% |
| 10 ms, 70 ms | 26% | 31% |
| 30 ms, 100 ms | 13% | 8% |

## After a pause of the process

**Found by** the same tester. A client that had been paused for 30 s waited 2.25 s for that ping if its node had restarted or hung meanwhile, because the wait grew with the idle time.
It now ends 25 ms after the round trip. `TestCommitAfterAPauseOfTheProcessWaitsBrieflyForASilentNode` failed without that.
