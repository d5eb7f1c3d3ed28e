# Large messages between client and node travel in chunks

**Problem.** A large frame blocked its connection. The client guessed at that from progress frames and timers, opened a second connection,
routed uploads between the two, and failed calls that were stuck. Two known issues remained: an open transaction behind an upload, and any call behind a download.
The receiver also decoded each page of 2 MiB before the commit responses behind it.

| Option | Result |
|---|---|
| A second connection for large calls | Rejected. The size of a get's response is unknown when it is sent, and a transaction's steps share one stream |
| Chunks without acknowledgements | Rejected. They fill the buffers of sockets and proxies, which hold seconds on a slow link |
| A fixed window | Rejected. 64 KiB allows 32 MB/s at 2 ms, and 1 MiB is 5 s at 200 kB/s |
| Chunks, with a window that follows the queueing delay | Chosen |

The window grows while chunks add under 200 ms to their round trip. A lower target would take a busy process for a slow link. For the same
reason, a delay that remains at the smallest window becomes the new base.

An upload counts as sent only with its last chunk, so one that is cancelled or late before then fails definitely. Deleted: the upload detector, the second
connection, the routing of uploads, and the release of commits behind a download. A silent node still gets more time while it has a large request, because decoding one pauses its reads.

**Cost.** A new connection needs about five round trips for its first MiB. Each chunk is copied once more on both sides, and is acknowledged.

**Not covered.** Many messages below the thresholds can still fill a slow link. Clients that do not set `accepts_chunks` get whole frames, in order.

## Clients that connect together

Each client added a dial per endpoint every 400 ms, and dropped a handshake after 2.4 s. The further dials now start after 400 ms per
endpoint and double that delay, and a handshake gets four times as long while nodes respond late. 500 clients made 4,581 handshakes in 4.6 s, against 9,504 in
10.8 s. They need 3,000, so about half of the dials still have a second one.
