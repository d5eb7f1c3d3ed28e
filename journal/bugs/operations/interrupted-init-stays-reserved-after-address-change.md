# An interrupted init stayed reserved after its node had moved

**Found by** a model that wrote none of the code, testing the operator's tools.

## Symptom

The node that ran `init` was killed after the reservations, and restarted with its disk at another address. Every later `init` failed with "reserved by another init".

## Cause

Only the initiator can say that its attempt has ended, and a reserved node asked for it only at its earlier address.

## Fix

It also asks at the address at which the initiator's store last took part in a probe, or which a new reservation's directory has for it.

## Test

`TestInitializeCanBeRepeatedAfterTheInitiatorHasMoved` failed with that error before the fix, which has no cost. The finder's script exits with 0.
