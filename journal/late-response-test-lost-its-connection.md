# A test of late responses lost its connection

**Found by** the full CI on a busy machine.

**Symptom.** `TestReportsOfANodeThatRespondsLateAreNoLostContact` failed with `unavailable: scripted`, in 44 of 180 runs under load.

**Cause.** Its set-up simulated an upload by `largeSentBytes` alone, without an active call. Since [the second connection](small-calls-time-out-behind-an-upload.md),
the client replaced that connection and closed it as unused, before the late response arrived. A real upload is an active call until its response, also after its caller has left.

**Fix.** The set-up counts the call too. Timing and assertions are unchanged. It passed 300 of 300 runs under the same load, and still fails without the check of `hasLateNode`.
