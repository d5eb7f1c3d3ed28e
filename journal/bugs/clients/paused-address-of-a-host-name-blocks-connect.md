# A paused first address of a host name blocked Connect

**Found by** a model that wrote none of the code, as a lead from testing the clients.

**Symptom.** `Connect` timed out, although the name's second address was a healthy node.

**Cause.** A paused node's kernel accepts connections, so every dial ended at the first address.

**Fix.** A dial starts at the next address, unless the previous dial succeeded.

**Test.** `TestConnectPassesAPausedAddressOfAHostName` failed before.

**Cost.** One more DNS query for a dial after a failure.
