# A transient error hid a wrong row of a statement

**Found by** a model that wrote none of the code, reviewing changes to the tests.

**Symptom and cause.** To report all raw rows, the ledger's check validated a statement only after its scan. If a later page failed with a transient error, it discarded the rows, wrong ones too. It also read a scan beyond its limit without end.

**Fix.** It validates the rows of a failed scan, and a wrong row takes precedence over the error. It stops at the first row beyond the limit.

**Test.** `TestTransientScanErrorHidesNoWrongRow` failed without it.
