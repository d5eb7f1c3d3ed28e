# After an upgrade, a lost node was rebuilt only after the repair delay

**Found by** a model that wrote none of the code, testing the fix of a [pending move](pending-move-deletes-the-last-copy.md).

**Symptom.** A node lost its disk before the first comparison of its groups. Neither an empty disk at its address nor `node decommission` started the rebuild.

**Cause.** An uncompared group keeps each voter that is not lost, and `isLostVoter` ignored the node's state in the directory.

**Fix.** An unreachable voter is lost once its node is displaced, or its decommission has started after its last heartbeat.
Counting every decommission would bring the loss back: a difference blocks the decommission of a running node, which may then restart.
A leader without any heartbeat of that node cannot tell the two apart. It keeps the voter only if the group has a known difference.

**Tests.** `TestUncomparedGroupReplacesADisplacedVoterAtOnce` and `TestUncomparedGroupReplacesAVoterThatIsDecommissionedWhileDown` fail without the fix.
`TestPendingDecommissionKeepsTheLastCopyOfARowDuringARestart` covers the restarts.

**Cost.** A node that starts with an unmounted disk loses a last copy, as in v0.2.0.
