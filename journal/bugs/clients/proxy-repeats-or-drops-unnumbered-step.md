# A proxy could repeat or drop a step without a number

**Found by** two models that wrote none of the code, one reading this journal and one trying other systems' public bug reports.

**Symptom.** Through a faulty proxy, a transfer of 10 between two balances of 100 committed as 80 and 110, or as 90 and 100.

**Cause.** `step_number` was optional, and nothing else shows that a step is missing or repeated.

**Fix.** A step without a number may only read. An operation or a commit aborts the transaction with `INVALID_ARGUMENT`. A
commit without operations is refused too, because all its writes may have been dropped. So is a commit that opens a `Transact` stream
without `begin`, for the same reason. One step with both `begin` and `commit` is complete, and needs no number. The search for copies by `request_id` is removed.

**Tests.** `TestUnnumberedTransactStepsCannotWriteOrCommit` failed before the fix.
`TestMisplacedMultiplexedStepAbortsItsTransaction` runs all its schedules without numbers as well. Other tests that sent
unnumbered steps number them. The finder's script exits 0.

**Cost.** A break for programs on generated stubs that do not number their steps, and for the interactive transactions of
Go clients from 9d3c639 and e58cde6. The changelog has the upgrade step.
