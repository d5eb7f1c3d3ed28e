# A slow uplink counted as a silent node

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** At 400 kB/s, a `put` of 512 KiB and an `import` of 1 MB aborted their own commits until their timeouts.

**Cause.** A ping waits behind the upload, and the Go client allowed only for 1.3 MB/s.

**Fix.** The node sends a frame every 50 ms while a large frame keeps arriving, on both kinds of stream. A client asks for that with
`accepts_progress_frames`, because an existing program may expect a response in each frame.

**Tests.** `TestLargeCommitSucceedsOverASlowUplink` timed out before. The finder's script passes at 400 and at 100 kB/s.

**Cost.** The API has one more field. Both the client and the node need the fix.

**Not covered.** A proxy that buffers a whole message hides the progress. The old allowance still applies there.
