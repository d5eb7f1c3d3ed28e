# The peer transport

This entry measures the first transport, which had a reader goroutine per connection. Event loops now read their own
sockets; see [event-loop.md](../performance/event-loop.md). Connections now carry both directions; see [two-way-links.md](two-way-links.md).

## Problem

A node sends up to 50,000 small frames/s to up to 59 peers, and 60 nodes may share 32 cores. An earlier microbenchmark
put one unbatched loopback message at 10 µs of CPU over raw TCP and 30 µs over a gRPC stream, so peers use framed TCP.
What remains is system calls and thread wake-ups. The injected zone delay also has to be accurate, because latency is
reported relative to it, and `time.Sleep` overshot by up to 1 ms in the same microbenchmarks.

## Design

- `Send` writes to the non-blocking socket itself. Frames that other goroutines add meanwhile go out in its next
  write. After two writes, or for more than 64 KiB, a writer goroutine takes over until the backlog is gone.
- Delayed frames wait in their connection's buffer. One heap and one timerfd per transport release them, and all
  frames that are due for a connection share one write.
- The reader treats a short read as an empty socket and skips the read that would return `EAGAIN`.
- Small reads and writes are raw system calls, which bypass the Go scheduler's bookkeeping.

## What each choice gains

`GOMAXPROCS=2 go test -bench Paced ./internal/transport`, with one choice undone at a time by a throwaway patch. Frames
have 200 bytes. CPU covers the sender, the receivers and the benchmark's own pacing timer, all in one process. Each
cell is the median (range) of three alternating runs on a 32-core virtual machine at a load average of about 10.

CPU per frame in µs:

| Variant | 1 peer, 500/s, 1 ms | 2 peers, 50,000/s, 1 ms | 59 peers, 50,000/s, 1 ms | 59 peers, 50,000/s, no delay |
|---|---|---|---|---|
| **As built** | 139 (111–157) | 14.5 (13.1–14.9) | 28.5 (28.3–28.8) | 27.2 (27.0–27.8) |
| `net.Conn.Read` | 215 (195–259) | 19.3 (19.0–19.9) | 34.2 (32.3–34.2) | 32.8 (29.1–34.0) |
| Ordinary system calls for sockets | 232 (190–240) | 19.7 (18.9–20.2) | 34.5 (32.4–34.9) | 32.0 (31.8–33.0) |
| A goroutine for every flush | 302 (278–320) | 21.5 (21.2–21.6) | 38.4 (36.7–39.6) | 35.6 (33.3–36.0) |
| Runtime timer | 247 (204–305) | 11.8 (11.3–12.5) | 31.9 (30.3–32.3) | not used |
| No minimum firing interval | 138 (125–191) | 13.9 (13.1–14.3) | 28.3 (28.1–28.9) | not used |
| 200 µs instead of 50 µs | 124 (120–139) | 10.6 (9.3–11.1) | 28.7 (28.3–30.7) | not used |

The first three variants all lose the raw calls on one side or both, so their costs overlap and do not add up.

Time from `Send` to `Receive` above the 1 ms delay, median p50 / median p99 (worst p99), in µs. It includes the socket
and the reader's wake-up, which take 20 to 70 µs at p50 without any delay.

| Variant | 1 peer, 500/s | 2 peers, 50,000/s | 59 peers, 50,000/s |
|---|---|---|---|
| **As built** | 115 / 298 (470) | 101 / 309 (361) | 219 / 1,428 (3,217) |
| A goroutine for every flush | 160 / 367 (390) | 117 / 479 (706) | 205 / 571 (775) |
| Runtime timer | 218 / 356 (896) | 64 / 330 (1,164) | 160 / 548 (777) |
| 200 µs instead of 50 µs | 109 / 213 (293) | 161 / 649 (1,055) | 301 / 974 (1,001) |

## Findings and wrong guesses

- **Idle threads cost more than bytes.** The 59-peer case took 18 µs per frame with `GOMAXPROCS=1`, 28 µs with 2 and
  36 µs with 4. With 2, about 55% of the profile is the two socket calls. The remaining levers are outside this
  package: a low `GOMAXPROCS` when nodes share a machine, and fewer, larger frames.
- **The 50 µs firing interval gains nothing measurable here**, because the benchmark's bursts are 100 µs or more
  apart. It stays as a bound of 20,000 wake-ups/s under jitter. 200 µs saves a quarter of the CPU with two peers and
  nothing with 59, and misses the accuracy goal.
- **The timerfd does not win everywhere.** At a low rate it halves both overshoot and CPU. At 50,000 frames/s the
  runtime timer was more accurate, probably because the benchmark's pacer wakes the runtime every 100 to 200 µs
  anyway. A node cannot count on that, so the timerfd stays.
- **The 0.1 ms goal is missed with 59 peers at 50,000 frames/s**: no two frames share a write, and one goroutine makes
  all the writes while competing with 59 readers for two processors. Returning to the poller after each pass, and
  `runtime.Gosched` between passes, both stayed within the noise (p99 of 1.1 to 4.8 ms for all three at a load
  average of 15). A goroutine for every flush cuts that p99 but costs a third more CPU, which a machine with 60 nodes
  lacks. Only emulated delay is affected, and a frame is late, never early.
- **Skipping `EAGAIN` can hide the end of a stream.** If the last bytes and the FIN arrive before one read, the
  edge-triggered poller raises no further event. A one-shot read deadline forces another read within a second of
  activity and is not renewed on an idle connection.

## Failures

- `TCP_USER_TIMEOUT` and a write deadline end a connection after 2 s without progress. The test drops packets with a
  socket filter. Other systems have only the deadline, which starts when the socket buffer is full.
- Frames wait through the redial backoff (5 to 100 ms) instead of being dropped, so a frame sent after the peer is
  back and the loss was reported is delivered.
- Loss reports are postponed, not omitted, by their rate limit. Otherwise the last loss of a burst would go unreported.
- The first version blocked both directions in `SetFaults`. It now blocks sending only, so tests can build one-way
  partitions.

## The largest frame under the race detector

`TestFrameSizeLimitIsExact` once timed out with `-race`. It was no data race. The detector makes a copy of 200 MiB take seconds, and the test's
two nodes share one process. The dial (1 s), the handshake or a write (2 s) then timed out, and the connection dropped its frame and reported the loss,
as it should. The test does not re-send.

| Four processes on one core | Failures |
|---|---|
| With `-race` | 3 of 4, each after a logged timeout |
| The same, with a warm connection and re-sending after each loss | 7 of 8, so that change was dropped |
| With `-race`, and those timeouts and the delivery monitor's raised to a minute | 0 of 8 |
| Without `-race` | 0 of 8, in 3.5 s |

The test is unchanged. `.ci/run` runs it without the detector, like the other tests of such sizes.
