# Python's TLS tunnel starved beside busy threads

**Found by** a model that wrote none of the code, testing the clients' fixes. No release has the bug.

**Symptom.** With TLS and 12 threads that ran Python code, a scan of 4 MB timed out.

**Cause.** To check servers, 1293b3e1 ran TLS in the module `ssl`, which grpcio reached through a Unix socket. Each record of 16
KiB released the interpreter's lock three times, and waited for the busy threads each time. Even without them, a batch took 1,350
to 1,401 µs of CPU time instead of 923 to 996, in three alternating runs.

**Fix.** grpcio runs TLS again, and [trusts only certificates that `ssl` has verified](clients-accept-a-revoked-server.md). That
design had been rejected on the wrong guess that grpcio accepts only a CA as a trust anchor. [The bug of the intermediate
CA](python-refuses-an-intermediate-ca.md) disproved it.

**Test.** `recordsBypassTheInterpreter` of `TestClientsAcceptOnlyUnrevokedNodes` counts the calls of `ssl`. A first version timed a
scan beside one busy thread, and passed with the tunnel too. `manyNodes` and `revokedAfterOtherNodes` cover the new design behind
a balancer.

**Cost and limits.** With TLS and 16 threads, in three alternating runs on 3 busy cores, a batch takes 648 to 669 µs of CPU time, and
a transaction 2,961 to 3,629. v0.1.1 takes 573 to 697 and 2,207 to 2,650.
