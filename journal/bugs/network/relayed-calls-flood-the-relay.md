# Relayed calls flooded their relay

**Found by** a model that wrote none of the code, testing the core on links with limited bandwidth.

**How it showed.** With one link between zones cut, scans of 96 MiB made their leaseholder send over 500 MiB. At 200 Mbit/s, other clients' small commits took up to 14 s or failed.

**Cause.** A relayed call was re-sent every 100 ms, and each copy of a read was answered. Once a message took longer than that, the copies lengthened the queue, which caused more copies.

**Fix.** An overdue read, scan or Prepare of 16 KiB or more is re-sent only after a later `Locate` on the same path has ended. That waits behind the large messages, and is repeated in their place.
Small Prepares and reads that wait for a lock are unchanged.

**Rejected,** by reading the code. With the backoff of direct calls, a leaseholder would drop waiting requests after 200 ms, and a failover behind the relay would be noticed late.

**Tests.** `TestLargeRelayedCallIsNotResentWhileItIsInTransit` failed before, with 5 to 8 deliveries. `TestRelayedReadIsResentAfterALossOrAFailover` covers the resend.
In the finder's script, the leaseholder now sends 113 MiB, and the slowest small commit takes 0.5 s.

**Cost.** Such a call that is lost is repeated one round trip and up to 10 ms later. A large Prepare is still repeated while it is replicated: 192 MiB of batches sent 321 MiB, against 563 MiB before.

**Still open.** A model that tested this fix showed that 500 concurrent puts of 15,000 bytes still send about three times their size, because each Prepare is judged alone. Other commits then take up to 3 s, as before.
Beside 32 concurrent gets of 1 MB, they take up to 3 s instead of 7 s. That cause is not established: a `Locate` may overtake a read that waits for its lease query. No further fix was tried.
`TestSmallRelayedWritesAreNotResentWhileTheyAreInTransit` is the expected failure, for the puts only.
