# `Connect` failed through an isolated endpoint

**Found by** a model that wrote none of the code, testing the clients.

**Cause.** The node listed its peers and then refused the stream. The client dropped the list with the failed handshake.

**Fix.** A client without a list adopts that one. That has no cost.

**Test.** `TestEndpointThatRefusesStreamsStillNamesTheOtherNodes` failed before. The finder's script passes.
