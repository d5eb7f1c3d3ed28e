# A join asked a stalled node again and again

**Found by** a model that reran the script of [a rebuild beside stalled disk reads](../recovery/rebuild-waits-for-source-with-stalled-disk-reads.md).

**Symptom.** The emptied node was usually ready after 4 s, but in two runs not after 60 s. On 98315f1, one run took 48 s.

**Cause.** The node joins through a random member. One whose disk stalls answers probes, but its join lasts until the timeout of 15 s, and the next attempt could choose it again.

**Fix.** Each attempt goes to a member with the fewest failed joins.

**Wrong guess.** The new backoff for refused snapshot states. The node had not yet started any replica.

**Test.** `TestJoinAsksEveryNodeBeforeItRepeatsOne` fails without the fix. The script passed 8 of 8 runs, the slowest in 20 s.

**Cost.** None. Each stalled member can still delay a join once.
