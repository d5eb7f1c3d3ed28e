# `init` stayed undecided after the initiator lost its disk

**Found by** the model that [designed the bootstrap](../../operations/cluster-bootstrap.md), as an accepted limit.

**Symptom and cause.** Only the initiator's store could release a reservation. After its loss, every `init` failed until the other nodes were emptied.

**Fix.** A new attempt replaces the reservation if it has a new store at the initiator's address and all other initial members. It succeeds only if none of
those has committed the earlier attempt. An initiator whose disk was only unmounted is then alone in its cluster, which never gets a majority.

**Test.** `TestInitializeCanBeRepeatedAfterTheInitiatorHasLostItsDisk` failed before the fix, which has no cost.
