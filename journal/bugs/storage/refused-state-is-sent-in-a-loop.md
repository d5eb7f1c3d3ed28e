# A leader sent a refused state in a loop

**Found by** a model that read the code. A directed simulation confirmed it.

**How it showed.** A voter on an exhausted disk refused a state with 800 KiB of locks. Its leader captured, encoded and began to send that state 199 times in 20 s.

**Cause.** After a failed snapshot, Raft asks for another at the next response to a heartbeat, and a follower that is behind gets one every 100 ms.

**Fix.** From the second refusal in a row, the leader waits 250 ms, and twice as long after each further one, up to 2 s.

**Rejected.** The follower could ignore offers instead. Each would then hold one of the leader's eight slots, and delay the states of other groups.

**Test.** `TestLeaderBacksOffFromAStateThatItsFollowerRefuses` failed before.

**Cost.** A follower that has gained space gets its state up to 2 s later.
