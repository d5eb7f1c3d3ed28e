# Two stalls made a busy client refuse commits for good

Found by a model that wrote none of the code, testing the clients.

**Symptom.** After two network stalls of 1.5 s, a `DB` with 1,000 gets/s sent no commit with a timeout of 1 s again.

**Cause.** A busy connection pings only in a stall, so its last two samples of the round trip were stalls. Apart from pings, only a successful commit lowered the estimate, which prevented them.

**Fix.** Every response lowers the estimate to its latency. A connection without responses pings.

**Test.** `TestAnyResponseLowersTheRoundTripEstimateOfEarlierStalls` failed before. The finder's script passes.

**Cost.** One reading of the clock per received frame.
