# A test of late responses lost its connection

**Found by** the full CI on a busy machine.

**Symptom.** `TestReportsOfANodeThatRespondsLateAreNoLostContact` failed with `unavailable: scripted`, in 44 of 180 runs under load.

**Cause.** Its set-up simulated an upload by `largeSentBytes` alone, without an active call. Since [the second connection](../clients/small-calls-time-out-behind-an-upload.md),
the client replaced that connection and closed it as unused, before the late response arrived. A real upload is an active call until its response, also after its caller has left.

**Fix.** The set-up counts the call too. It passed 300 of 300 runs under the same load, and still fails without the check of `hasLateNode`.

**Second cause.** Beside a test with a request of 11 MiB under the race detector, 5 of 96 runs still failed. Two traces showed stalls of the process of 1.5 and 2.5 s, which covered
the node's sleep of 1.6 s. The client counts its own stall as one tick, so that response was not late. The node now waits 64 ticks of 25 ms, and 192 of 192 such runs passed.
