# Two adds on one key committed against their order in real time

**Partly fixed.** Found by a model that wrote none of the code, checking a record of clients under pauses.

**Symptom.** After a node's pause, a credit was acknowledged. A later add to the same balance committed 45 ms below it, so a read at the later one's commit timestamp lacked the credit.
Fresh reads were right, and the history was serializable.

**Cause.** An expired promise steps the clocks of one group by 50 ms, and the first transaction commits at its highest stamp. The balance's leaseholder has seen neither the step nor the outcome. Any other write
would wait for that outcome, but an add is stamped beside the pending one.

**Fix.** A stamp plus the time since its Prepare was sent bounds that leaseholder's clock. If the commit timestamp exceeds the lowest such bound, the coordinator sends its clock to the leaseholders of its adds,
and responds once they have answered, or after 100 ms.

A model that tested this fix showed that an open transaction's lock wait hid the step. After such a wait, the stamp counts from its response, which can cost a needless round trip.
`TestAddsOnOneKeyKeepTheirOrderAfterALockWaitAndAClockStep` fails without that.

**Still open.** A step that is shorter than the Prepare's own delay, or than a staged commit's lock wait, goes unnoticed. So does any step if the client learns the outcome from the record, or if those 100 ms pass. The leaseholder cannot know a commit timestamp without a message
that follows the last stamp, so a complete fix needs a second round trip in every transfer. A trial of that passed both tests, and raised a simulated transfer from 3.3 to 5.9 ms. It is not kept,
because a commit in one round trip is itself a promise.

**Tests.** `TestAddsOnOneKeyKeepTheirOrderAfterAClockStep` fails without the fix, and `TestAddsOnOneKeyKeepTheirOrderIfADelayHidesTheClockStep` is the expected failure. The finder's script finds no inversion in 727 pairs.
`TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock` now delays its Prepares, because the fix removed the lag that it sets up.

**Cost.** One more round trip for a commit that sees a step. Without one, the simulated latency is unchanged.
