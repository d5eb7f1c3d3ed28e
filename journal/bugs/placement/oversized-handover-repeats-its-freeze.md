# A handover with over 32 MiB of locks was frozen and cancelled repeatedly

**Found by** a model that wrote none of the code, testing the core on three processes.

**Symptom.** Three open transactions held 45 MiB of puts in a group that placement merged. In 15 s, 2 to 11 freezes were cancelled. Small commits took
up to 1.4 s, a node's RSS rose from 203 MiB to as much as 997 MiB, and some open transactions aborted after missed pings.

**Cause.** The source compared the handover state with `MaxHandoverStateBytes` only after every replica had encoded and checkpointed it. Placement repeats a cancelled request at once.

**Fix.** The leader counts the bytes before it proposes the Freeze, as it counts deltas. While they exceed the limit it checks once per second, and withdraws the request after 5 s.
The later check remains for locks that were proposed but not applied. The next attempt counts those.

**Tests.** `TestHandoverOfTooManyLockBytesFreezesNothingUntilTheyFit` fails without the fix. `TestSizeCheckMatchesTheEncodedHandoverState` compares the count with the encoding.
One run of the finder's script had no freeze and no abort, a slowest small commit of 90 ms and an RSS of 211 MiB.

**Cost.** Each handover makes the leader decode the group's locks once more. The count is up to 64 bytes too high per lock or record, so a state just below the limit also waits.
