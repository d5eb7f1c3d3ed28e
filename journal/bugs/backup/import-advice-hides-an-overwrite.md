# The advice after a failed import hid an overwrite

**Found by** a model that wrote none of the code, testing the commands.

**Symptom.** An interrupted `import --overwrite` said that another run skips the rows that it wrote. That run wrote them again, and so undid a client's debit.

**Cause.** One message served both modes, and so did one sentence of docs/guide/backup.md. The behavior is the purpose of the flag: a run cannot tell a client's later value from the one that it should replace.

**Fix.** With `--overwrite`, both say that another run replaces what clients have written meanwhile.

**Test.** `TestIncompleteImportSaysWhatAnotherRunReplaces` fails without the fix. The finder's script exits 0.

**Cost.** None in speed, availability or formats: only a message changed. Another run with `--overwrite` still replaces those writes.
