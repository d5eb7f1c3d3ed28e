# A partial partition aborted every open transaction across it

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** With only the link between two zones down, a transaction that held a lock in the other zone for 0.4 s was aborted by recovery, in every attempt.

**Cause.** A follower relayed the coordinator's requests, but the leaseholder judged the coordinator by its own heartbeats. It also sent wounds and questions about outcomes only directly.

**Fix.** The leaseholder remembers the relay of each transaction's latest request, and sends its pushes that way while the coordinator seems unhealthy.
The coordinator answers each. The transaction is stale after 400 ms without an answer.

**Test.** `TestOpenTransactionAcrossAPartialPartition` fails without the fix. The finder's script exits 0, with one attempt in each zone.

**Costs.** Ten relayed pushes per second for each such transaction and group. One that took its locks before the partition is still aborted once.
