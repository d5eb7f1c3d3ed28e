# A restore expired the idempotency keys that its runbook relied on

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

Restored rows keep their commit timestamps, and the rules compared those with the new cluster's time. A restore that was later than a rule's age
deleted all its rows at once, so each repeated transfer committed twice. A promoted standby also counted a corrected wall clock of its source as age,
because only the source knew that step.

## Fix

The directory has an *age timestamp*: the restored timestamp without the source's recent steps. The time from there to the opening is a step that
`GetExpiryCutoff` discounts for restored rows. A backup keeps the steps in `clock-steps.json`. Where they are unknown, the ages count from the
opening.

Rejected: always counting from the opening needs no state, but doubles the life of every restored row, and deletes a whole age of rows in one pass. A
new field in the directory needs a cluster version, and one in a manifest stops v0.1.1, so the value is an entry of `Directory.Commands`, and the
steps are a separate object.

The first version kept only steps above 2.8 s. Once the nodes discounted smaller ones, the backup had to store their history too (`TestSmallClockStepAddsNoAge`).
Nodes of v0.1.1 still expire early, also after a rollback. A restore with rules refuses them. For the rollback, the directory could store raised ages until the
restored rows are gone, but every reader and editor of a rule would have to undo that, also after an edit by v0.1.1, so it remained a known issue
until [cluster version 2](rollback-expires-restored-rows.md).

## Test

`TestTimeBeforeTheRestoreAddsNoAge`, `TestClockStepOfTheSourceAddsNoAgeInEitherKindOfBackup` and `TestTimeBeforeTheOpeningAddsNoAgeToRestoredRows`.

## Cost

A restored row can expire up to one age later than on the source, after a clock step or from a backup of v0.1.1. A cluster that v0.1.1 has restored
expires nothing until one age after its opening.
