# A name whose first address dropped packets was unreachable

**Found by** a model that wrote none of the code, by reading. The model that fixed it reproduced it.

**Symptom and cause.** Go's dialer waits at least 2 s for each address, and without a deadline for ever. Handshakes and peer connections ended sooner, and began at the first address again.

**Fix.** After 300 ms, all addresses are dialed at once.

**Test.** `TestDialPassesAnAddressThatDropsPackets` fails without that.

**Cost.** Some unused connections. The operator's commands keep gRPC's dialer, which divides 20 s between the addresses.
