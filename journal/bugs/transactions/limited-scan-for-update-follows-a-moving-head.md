# A limited scan for update followed a moving first row

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** Several workers each scanned one row of a queue and deleted it. The oldest took 6 s, while younger ones committed.

**Cause.** The scan reserved the keys through its page's last row, and read again. Another worker had deleted that row by then, so every reservation came one row late.

**Fix.** From the third reservation of a step, each covers four times as many rows as the previous one. The page and the validated span keep their size.

**Rejected without a trial.** Reserving the rest of the span could lock the whole key space for a scan of one row.

**Test.** `TestLimitedScanForUpdateOvertakesTheDeletionsOfItsFirstRow` failed before the fix. The finder's script exits 0, with 0.50 s.

**Cost.** Such a scan locks rows beyond its page.
