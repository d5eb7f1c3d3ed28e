# Commands that write ignored SIGTERM while their output was blocked

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** With a full pipe as standard output, `put`, `delete`, `batch`, `outcome`, `import` and `export FILE` still ran 15 s after SIGTERM.

**Cause.** An earlier fix wrapped only the outputs of `get`, `scan` and the rows of `export`.

**Fix.** `runCommand` wraps both outputs of every command. A write that is still blocked 1 s after the signal fails, and so do later ones until it ends.

**Test.** `TestInterruptedCommandDoesNotWaitForItsBlockedOutput`, whose three new cases time out without the fix. The finder's script exits 0.

**Cost.** A goroutine and a copy per write.

The finder also saw a successful `import` or `export FILE` exit with code 1 if its summary could not be printed. That is now reported on standard error with code 0, as for `put`, and the same test covers it.

A model testing the operator's tools found the same for `export` after SIGHUP, whose error message blocked. This fix covers that, and its script exits 0.
