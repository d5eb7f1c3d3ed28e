# An unquoted prefix that starts with "!" granted all keys

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom.** With `- !lock/` in `grants.yaml`, a writer read and overwrote every balance. So it did with `- >` and `- !!binary`. A partial copy that ended in `- b` granted the prefix `b`.

**Cause.** YAML reads `!lock/` as a tag on an empty scalar, the decoder ignores unknown tags, and the empty prefix is every key. Only a null was refused.

**Fix.** `grantsSyntax` refuses YAML whose meaning differs from its text: unknown tags anywhere, an empty prefix without quotes, an anchor without an alias, a block that adds line breaks, and `user #1/`. The parser leaves no trace of the bare tag in `- ! x`. Looking it up by line and column would have to repeat the parser's rules for line breaks and properties, so the text is parsed a second time with each `! ` changed to a named tag. A second tester found three spellings that still passed, `!<!> x`, `!` before U+0085 and `!!binary ''`, which are refused too.

A changed file loads once two polls agree. That does not cover a copy that stopped, so a file that ends within an unquoted prefix is refused if that prefix adds keys. The comparison needs the previous grants, which a restart takes from [the node's copy](node-starts-without-its-access-files.md).

**Rejected.** Requiring quotes or a final line break, and refusing all anchors or `"\xfc"`: editors and generators write valid files like that, and their nodes would stop during the upgrade.

**Cost.** A new last prefix needs a final line break. A node that has never loaded grants accepts a truncated file, because it has nothing to compare.

**Tests.** `TestInvalidGrantsNameTheirCause`, `TestTruncatedGrantsAddNoAccess`, `TestInsertedSymbolsGrantOnlyWhatTheTextShows`, `TestGrantsThatAreBeingCopiedAreNotLoaded`, `TestNodeRefusesMisnamedAndTruncatedGrants`, and for valid files `TestGrantsLoadAsEditorsAndGeneratorsSaveThem`.
