# Faults at a node's boundary

Outside tests found five faults. All lie in code that the simulation replaces (sockets, standard error, files that users
write), and the process tests had only cooperative counterparts: clients that close their connections, a log in a regular
file, and text from a correct encoder.

## Leaked connections

With a descriptor limit of 256, 280 idle connections made the store's next `open` fail, which stops the node.

| Option | Result |
|---|---|
| `netutil.LimitListener` | Not built. Peers share the port, and would wait in the same backlog for ever |
| An idle timeout | Not built. It bounds nothing if the leak is faster, and a leaked Go client keeps sending pings |
| A limit on gRPC and direct streams, after the preface | Not built. Nodes join and restart through gRPC, and `status` would fail when it is needed |
| Evict the least recently used connection | Not built. It needs bookkeeping per request, and an eviction can make a commit ambiguous |
| One table for both ports: clients are pinned or rejected, all else is evictable between calls | Chosen. A `KeyValue` call costs a context lookup and an atomic load, and a frame nothing |

A rejection is `UNAVAILABLE` without details, not `OVERLOADED`, because the node has not read the request and a proxy may have
delivered the same commit elsewhere. The direct stream has no status, so the client asks for the cause through gRPC.

Measured with three processes at a limit of 256. Two nodes each received 300 direct streams, 300 silent connections and 300
HTTP keep-alive connections. One run each:

| | Plaintext | TLS |
|---|---|---|
| Descriptors of those nodes; the third had 43 | 109 | 109 |
| Third node killed and restarted, until healthy | 2.7 s | 2.6 s |
| Third node then wiped, until healthy | 0.9 s | 0.7 s |

A connection cannot be evicted in its first 100 ms, so a backlog of silent connections drains at 10 per second and unpinned
slot: 240 per second here, and at least 7,680 at the systemd unit's limit. A faster sustained leak delays a peer's dial.

## The log's reader

Go ends a process that gets `EPIPE` on descriptor 2, and `slog`'s handler holds a mutex while it writes, so a full pipe blocks
every event loop that logs. The node ignores `SIGPIPE` and logs through a bounded queue. The final error message uses the queue
too, or a failed node would never exit and never be restarted. The costs: lines that are still queued at a `SIGKILL` or a panic
are lost, and the runtime still writes a panic's own text directly.

## Invalid UTF-16

The decoder of x/text substitutes U+FFFD before the strict JSON parser sees the line. The tests had only the escape `\ud800`.
Rejecting U+FFFD would reject valid text, and an error from the reader would lose the line number, so the decoder now maps
invalid UTF-16 to invalid UTF-8, and one function validates the lines of `import`, `batch` and `--split-keys`. The last had
accepted any encoding. Arguments and `--value-file` are documented as exact bytes, and stay so.

## The status page under TLS

The TLS tests always set `--http-tls`, so the default combination was never requested. Without that flag a node with TLS now
serves only `/metrics`, which has no keys. Implying the flag would have broken existing scrapers, and a page with redacted keys
would leak again with the next field that holds one.

## Certificates on a client's open connections

Only nodes checked an open connection's peer, and the test expired only the client's certificate. The client now checks each
read and write, and reloads its directory to detect a removed CA.

The first regression test passed without the fix. It restarted the nodes with a short-lived certificate, whose expiry also cut
them off from each other. The test now lets them reload it, so that only the client's connections use it.

## Connections that a proxy stops forwarding

Outside tests of e58cde6 found this fault and those below. A proxy's kernel acknowledges bytes that the proxy never forwards, so
`TCP_USER_TIMEOUT` did not fire, and heartbeats need many minutes to fill the buffers for the write deadline. The cluster stayed down.

| Option | Result |
|---|---|
| Redial every lane when heartbeats get no reply | Not built. It misses one stalled lane beside a working heartbeat lane |
| The acceptor sends a keepalive | Not built. It misses a stall of the forward direction alone |
| A ping frame that the acceptor answers | Not built. On a slow link it waits behind the backlog, and a working connection would be closed |
| The acceptor reports its count of read bytes, 1 s after a read | Chosen. An idle connection costs nothing, and a busy one a 16-byte write per second |

The dialer closes a connection after three checks, a second apart, with unacknowledged bytes and no report. A receiving loop that is
blocked for that long also loses its connections, which costs a re-send. The acceptor closes a lane's previous connection at the next
one, or each stall would leak a descriptor. Administrative gRPC connections had the same gap, and now use keepalive pings.

**Why the checks missed it.** The tests stalled a connection by dropping packets or by filling its buffers, and TCP shows both.

## A start on a full disk

Pebble's `Open` starts a due compaction and then renames its options file. The store rejects all writes after its first failure, so the
rename failed, and `Open` freed the caches under the compaction: 22 panics in 143 rounds of two starts on a full tmpfs. The errors
of renames now go only to the latch, like those of the manifest. The earlier test failed each write of `Open`, but with no compaction due.

The same report had one node that did not start after space was freed, without its log. Those 143 rounds, which left 0 to 12 MB free,
did not reproduce that, nor did 88 after the fix, which had no panic. Neither does a test that fails a node's start from each write on, for a restart and for a first start.

## Cores

A node selected cores for its loops and then treated a rejection by the kernel like a wrong `--loop-cores`. It now tries the cores before it
selects them. The Go runtime reads only the CPU quota of the process's own cgroup, so under a limited slice or pod a node ran four spinning
loops. It now takes the least quota of all ancestors, as it did for memory.

## An export to a closed pipe

`SIGPIPE` ended `export | head` before it released its history hold, and 64 of those left none for a backup. `SIGHUP` did the same, and so
did a `SIGINT` while a write to the pipe blocked. A shorter hold would bound the leak, but end long exports during an outage.

## A superseded restore

After a second command had opened the cluster, the first retried its rejected writes until its timeout and then claimed that the cluster
was closed. It now polls the state. An open cluster is no proof, because a lagging node may not know of the restore yet, so `GetRestore`
also returns the ID of the last ended restore.

The test of a rejected restore accepted either of two differences since beedd34, and so passed without the check for missing rows.
Its target is now restored from an earlier backup, so that missing rows are the only difference.
