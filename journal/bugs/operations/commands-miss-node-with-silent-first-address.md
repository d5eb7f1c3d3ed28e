# Commands missed a node whose first address dropped packets

**Found by** a model that looked elsewhere for the same mistake of the Go client.

**Symptom.** `status` and other administrative calls failed for a node whose host name had a silent first address.

**Cause.** gRPC's default dialer gives each address at least 2 s, which is the whole timeout of those calls.

**Fix.** The pool dials with `tcpdial.DialAnyAddress`, as clients and peers do.

**Test.** `TestCallReachesANodeWhoseFirstAddressDropsPackets` was an expected failure before the fix.

**Cost.** A dial that takes over 300 ms resolves the name again, and opens one more connection to each of its addresses if it has several. All but the first to connect are closed.

**Wrong guess.** The test first replaced `net.DefaultResolver`, and still failed with the fix. A nil resolver does not use that variable, so the fallback asked the system for the name. The test now gives the pool its stub.
