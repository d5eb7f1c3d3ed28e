# The short idle limit aborted other waiters of a live client

**Found by** a model that wrote none of the code, as a lead from reading [the short idle limits](hung-transactions-block-a-key-in-turn.md). A simulation script confirmed it.

**Symptom.** A client without heartbeats had two transactions that waited for different keys. One got its lock behind a hung holder, and was aborted after 267 ms. The other failed at once with `UNAVAILABLE`.

**Cause.** That abort marks the connection as silent, and the silence counted from its latest input. It thus included the 800 ms in which the client had rightly waited for responses.

**Fix.** After an abort at the short limit, silence counts only from the response that the client left unanswered. The other waiters then fail when that transaction would have reached its full limit.

**Cost.** The queued transactions of a paused client's further connections end up to 533 ms later, all within the same time.

**Test.** `TestAbortAtTheIdleLimitSparesTheOtherWaitersOfALiveConnection` failed without the fix.
