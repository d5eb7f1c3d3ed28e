# The offset sample of a table took 1 MiB with long keys

Found by a model that wrote none of the code, reading the store.

**Cause.** A sample had up to 256 index keys, whatever their size. Keys of 4,000 bytes with a common prefix gave 1,002,508 bytes, against the documented 64 KiB per table.

**Fix.** The sample drops every second entry until its keys fit 32 KiB. Size estimates for such keys are coarser.

**Test.** `TestOffsetSampleOfLongKeysIsBoundedAndCoversItsTable` fails without the fix.
