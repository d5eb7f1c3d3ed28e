# After a clock correction, every restart suspended expiry

**Found by** a model that wrote none of the code, testing clocks. [An earlier fix](../replication/rows-expire-early-after-repeated-crashes.md) caused it, and v0.2.1 has it.

**Symptom.** All wall clocks were an hour ahead, and were corrected. While nodes later restarted in turn, a rule of 20 s deleted a row only after 82 s.

**Cause.** For one age after its start, a node discounted the whole lead over the wall clocks, as if failovers had caused it.

**Fix.** The steps of failovers are now [always stored](../backup/restored-rows-expire-early-after-crashes.md), so the lead is only a margin. It counts up to a fifth of the age, but at least 2.75 s and at most one minute.

**Rejected.** Removing the margin: an earlier release stores no such step without a rule, and all nodes may fail before one is stored.

**Cost.** Unstored steps beyond that margin count as age again. That takes ten or more crashes under an earlier release, and a first rule directly after the upgrade.

**Test.** `TestWallClocksThatWereSetBackDelayExpiryOnlyBriefly` failed without the fix. With the finder's script, the row was deleted after 25.1 s.
