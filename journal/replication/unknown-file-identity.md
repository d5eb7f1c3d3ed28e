# An unknown identity matched itself

**Problem.** `ReadFileID` returned 0 for any error, and the stored 0 of the original equalled the 0 of its copy. With `statx` failing (`EPERM`, injected with strace),
a node started on a copy without tables, quarantined it and joined under a new ID, where the documented result is exit code 1.

**The whole kind.**

| Check | Before | Now |
|---|---|---|
| File ID of the inventory, the end marker and the active segment | 0 equalled 0 | `IsSameFile` rejects an unknown ID on either side |
| File IDs and change times in `log/STOPPED` | Zeros equalled zeros | One unknown value voids the proof |
| File ID of the run record | 0 equalled 0 | The record can disprove continuity, but not prove it |
| Volume of the run record | A failed `stat` meant "another volume" | No record is written |
| `statx` that succeeds without an inode number | Used | Unknown |
| Boot ID; owner of the shared word and of the record | Already failed closed | Unchanged |

**Options.** Falling back on the inode number of `stat` keeps fast restarts, but a file that is deleted and restored often gets its old number, which is the case that the birth time exists for.
Refusing to start would stop nodes that run correctly today. Ignoring a run record with an unknown ID was the first idea, and is wrong: it would discard the evidence that a later copy has run.

**Choice.** An unknown identity counts as a copy. A host without `statx` pays for that with restarts that wait for all other voters, and its node logs the cause at each start.
