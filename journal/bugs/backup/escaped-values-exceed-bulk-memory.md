# Values with many escapes exceeded the memory of export and import

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** A zero byte is 6 bytes of text. An export buffered 8 formatted pages of any size per part, and an import kept its text while it wrote.

**Fix.** An export formats large pages in pieces, and its buffer counts bytes. An import drops the text, and reads little beyond a long line.
With 80 values of 1 MiB and `--parallelism=4`, the peak fell from 697 to 155 MiB for an export to a slow reader, and from 323 to 164 MiB for an import.

**Test.** `TestExportFormatsOneLargeRowAheadOfABlockedOutput` failed before. The import was only measured.

**Cost.** One more pass over each text value. Such lines of 6 MiB still take about 40 MiB per part, the process included, instead of 30.
