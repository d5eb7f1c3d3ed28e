# A read of a truncated table ended the process

**Found by** a model that wrote none of the code, testing storage at dec039d.

**Symptom.** A table of a running node was truncated. The next scan ended the node with `storage failed: EOF`, where it should have become log-only.

**Cause.** The start and the scrub compare sizes, but a read passed `io.EOF` on, which did not count as corruption.

**Fix.** Every read of a table goes through `tablefs.ReadFullAt`, for which a short read is corruption. Each error of a read names its table. There is no cost.

**Test.** `TestReadOfATableThatIsTruncatedWhileOpenIsCorruption`. The finder's script exits 0.
