# A failed export dropped its error for a slow reader

**Found by** a model that wrote none of the code, attacking 7ceec841, which caused it.

**Symptom.** `export` exited with 1 and no message if standard error was blocked for 1 s.

**Cause.** The removal of its SIGHUP handler cancelled the context of the error writer, like a signal.

**Fix.** Without a signal, the command restores the previous writer first.

**Test.** `TestFailedExportWaitsForTheReaderOfItsError` fails without the fix. The finder's script passes.

**Cost.** A failed export waits for the reader of standard error until a signal arrives, as other commands do.
