# One black-holed connection stalled requests for over 2 s

**Found by** a model that tested an earlier release. The model that fixed it reproduced it.

**Symptom.** With all packets of one data connection dropped, puts took 2.3 s. The promise is 1 s.

**Cause.** Heartbeats still passed, so nobody was suspected. The sender ends a silent connection only after 2 to 2.5 s, because it cannot tell the fault from a blocked loop or a slow link.

**Fix.** The receiver can tell. About every 100 ms, the heartbeat lane says how many bytes were written to each lane with unreported frames. If some are missing, none is unread and none arrives for 450 ms,
the receiver ends the connection and dials another.

A shorter `TCP_USER_TIMEOUT` was rejected by reasoning: it also ends the connection of a blocked loop or a long queue, and misses a proxy that acknowledges bytes.

**Tests.** `TestStalledLaneEndsBeforeItsDeliveryMonitorIfHeartbeatsPass` failed before. On three processes in a network namespace, a routing rule dropped each of the three data connections in turn.
18 concurrent puts took 2.27 to 2.36 s with 0ed3f11, 0.61 to 0.67 s with the fix, and 0.17 s without a fault.

**Cost.** 21 bytes per active lane in every second heartbeat's write. Three successive losses of one packet can replace a connection.

**Limit.** A lane with over 1 MiB queued keeps the longer timeout. Busy nodes without a common group exchange heartbeats only every 500 ms, and so need up to 1.5 s.
