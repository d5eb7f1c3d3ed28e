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
