# Hung Python transactions still blocked a key in turn

**Found by** a model that wrote none of the code, testing [the short idle limits](hung-transactions-block-a-key-in-turn.md) with the Python client. v0.2.1 has the bug.

**Symptom.** The threads of a live client each hung once they had one key's lock, and the client made no other call. The limit returned to 800 ms every few holders, and a put behind 40 of them usually failed.

**Cause.** The client sends no heartbeats, so the first abort marked its connection as silent, and its waiters failed. It retried them at once.
The leaseholder took each retry for a later arrival, which gets the full limit. So did the retries of waiters that the full lock queue had refused.

**Fix.** The short limit also applies to a transaction whose priority, the start of its first attempt, precedes the first abort. That set is finite too, so the short limits still cannot sustain themselves.
The coordinator still exempts a retry after an abort at either limit.

| Hung threads | The put before, on three processes | With the fix | Before, with another thread that keeps reading |
|--:|--:|--:|--:|
| 15 | 5.3 s | 1.6 s | Not run |
| 30 | 6.6 s, 8.5 s | 2.5 s | 2.5 s |
| 40 | 7.3 s, failed twice | 3.0 s, 3.1 s | 3.1 s |
| 100 | Failed twice | 6.5 s | 6.6 s |

**Cost.** A healthy transaction that began before the first abort, and reaches the key while the short limits last, can now lose one attempt to them.

**Compatibility.** Only the leaseholder changes, and every release sends the priority.

**Test.** `TestRetriedWaitersOfAHungHolderCostLittleEach` failed without the fix.
