# An upload that outlasted its deadline ended as ambiguous

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A batch of 15 MiB with a timeout of 10 s, on one connection of 200 kB/s, was ambiguous after 72 s without any fault.

**Cause.** The outcome query waited behind the commit's own upload, for longer than the minute that the client allows.

**Fix.** The query moves to [a second connection](small-calls-time-out-behind-an-upload.md), like any small call.

**Tests.** In `TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint`, the small commit needs such a query. The finder's script fails definitely after 12 s.

**Cost.** That of the second connection. The expired upload still runs to its end.
