# A failed export on standard output looked complete

**Found by** a model that wrote none of the code, reading the code and the manual.

## Symptom and cause

The output of a failed or killed export ended with a whole line, so `export | import` loaded a part of the rows, and `import` succeeded.

## Fix

The export withholds the last two bytes of each write until the next one, so only a success ends with valid JSON.

## Test

`TestImportRefusesTheOutputOfAFailedExport`.

## Cost

One copy of each page. A failure before the first row still leaves an empty output.

## A killed export into a full pipe

**Found by** a model that wrote none of the code, testing the operator's tools. v0.1.2 to v0.2.1 have it.

`export | import` with a killed export loaded 167,673 of 400,000 rows, and `import` succeeded. Another fix cuts each write to a pipe into atomic pieces that end after a line, so a blocked export stopped at a line's end.
The export now cuts its own pieces, which end inside a line. `TestExportEndsNoWriteToAPipeWithAWholeLine` failed without that, and the finder's script passes.
