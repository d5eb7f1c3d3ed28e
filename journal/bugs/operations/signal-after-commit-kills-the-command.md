# A signal after the commit killed the command

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** In 1 or 2 of 1,500 runs, `parakv put` printed `committed` and then died of its first SIGTERM.

**Cause.** `RunMain` restored the default action before the process exited.

**Fix.** The handler stays. That has no cost.

**Test.** `TestSignalAfterTheCommandKeepsItsExitCode` failed before. The finder's script passed once, which proves little at that rate.
