# Expiry fell behind time-ordered keys on idle cores

**Found by** a model that wrote none of the code, testing the limits of the system.

**Symptom.** With 64,000 ascending rows per second under a rule of 10 s, the overdue rows grew by 30,000 per second.

**Cause.** All due rows are in one group, which deletes one page per round. Beside commits, a page shrank to 256 rows.

**Fix.** Once a page starts with a row that expired over an eighth of the age ago, the pages keep their full 1,024 rows.

**Test.** `TestOverdueExpiryKeepsItsPageSizeBesideCommits` failed before. The original script had no overdue row after 45 s.

**Cost.** Commits wait behind larger pages while expiry is overdue. One group still deletes at most 1,024 rows per round and rule.
