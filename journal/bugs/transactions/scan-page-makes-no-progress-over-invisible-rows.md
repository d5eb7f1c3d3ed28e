# A scan made no progress over invisible rows

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** A snapshot's scan of two rows, with 30 million newer ones between them, timed out in every attempt.

**Cause.** A page ended only at its row limit, its byte limit or the end of its span. Skipped keys counted for nothing, so a retry started again from the same key.

**Fix.** A page has 500 ms, or a quarter of its timeout. After that, a leaseholder stops at the first piece in which under half of the keys have a row,
and the page's token continues from that piece's last key. The Go client, sharded scans and backups already follow empty pages.

**Test.** `TestScanOverMoreDeletedRowsThanOneTimeoutAllowsContinuesInPages` fails without the fix. The finder's script exits 0.

**Limit.** A commit still validates a scanned span within one request, however many deleted keys it has.

**Cost.** Short and empty pages, which the Go client documented as possible, occur outside transactions too.
