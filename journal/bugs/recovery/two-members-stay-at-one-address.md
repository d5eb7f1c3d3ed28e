# Two members stayed at one address

**Found by** a model that wrote none of the code, testing faults on real processes.

**Symptom.** A node started twice without its volume. Both stores then stayed members, the cluster never became healthy, and moves waited for the repair delay.

**Cause.** A reinstated node displaced only later nodes, so that two running ones could not displace each other for ever.

**Fix.** It also displaces an earlier member at its address that does not answer its heartbeats.

**Test.** `TestStoresThatAlternateAtOneAddressLeaveOneMember` failed before the fix.

**Cost.** Such a reinstatement takes 500 ms longer.
