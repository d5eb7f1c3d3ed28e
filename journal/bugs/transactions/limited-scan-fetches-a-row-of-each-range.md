# A scan with a limit of 1 fetched a large row from each of 256 ranges

**Found by** a model that wrote none of the code, testing the core on three processes.

**Symptom.** Eight clients scanned 17 empty ranges and then 256 with a value of 1,000 KiB each. Scans timed out, unrelated commits took 2.1 s, and a node's RSS reached 2.1 GiB.

**Cause.** After empty ranges a scan reads up to 512 ranges in parallel. Each has a small `MaxBytes`, but returned the whole row that exceeded it. Scans without a limit did the same.

**Fix.** Every range but the window's first has `MaxRowBytes`, its share of 8 MiB, and truncates its result before a larger row. The coordinator starts a new window there.
The first range of a window always returns its row, so the scan makes progress. A window's responses total at most about 17 MiB.

**Rejected.** A window of at most 16 ranges needs no new field, but a scan of 20,000 sparse ranges would take 1,250 round trips instead of about 42.

**Tests.** `TestLimitedScanFetchesNoLargeRowBeyondItsPage` fetches 240 rows without the fix, and 1 with it. `TestScanReturnsTheLargeRowsThatItsWindowOmitted` and
`TestScanReturnsAnOmittedRowAfterItsHandover` check that no row is skipped. In the finder's script, on a busy machine, none of 52 scans failed, the slowest commit took 191 ms and the peak RSS stayed at 307 MiB.

**Cost.** `wire.Scan` has a new field in the unreleased peer protocol 6. An omitted row takes another round trip, and the window then grows again.
The leaseholders still read each omitted row from their stores, between their other work.
