# Scans of 700 rows kept failing after a pause

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** At 80% of their peak, scans of 700 rows kept failing after one pause of 3 s.

**Cause.** In a backlog, each scan read 32 KiB and then waited for one of two reservations of 16 MiB, to read its last 80 rows as background work. A wait
that expired ended the page early. That needs a token, so the rows were read again. The leaseholder also queued and evaluated each copy that the router sent.

**Fix.** The excess of scans waits at the coordinator before its first read. A reservation follows the expected size of the page, a rest within a small result
stays in the foreground, and a nearly complete page does not end early. The leaseholder drops copies of queued requests. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestBacklogOfScansAboveASmallResultReadsNoRowTwice` failed, and its burst took 5.4 s instead of 0.12 s. Also `TestExcessScansOfOneGroupAreRefusedAndDelayNoOtherRequest`,
and `TestBulkQueueDropsCopiesAndBackgroundRequestsBeyondItsLimit`.
