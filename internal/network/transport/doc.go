// Package transport owns the TCP connections between nodes. It delivers
// checksummed frames at most once, in order within a connection, and reports
// every case in which a frame may have been lost. It can delay frames to other
// zones, so that one machine behaves like three zones.
//
// Two nodes share one connection per lane, which either may dial. It carries frames in
// both directions, and the loop that handles the lane reads it. Send writes to the socket
// without blocking; the receiving loop holds a delayed frame until it is due.
// A writer goroutine exists only while a connection has a backlog, so a slow
// peer delays no other, and an idle transport wakes no goroutine. Each side
// reports what it has read, and ends a connection without progress. Lane 0 delivers only while
// full-size packets pass and no other lane keeps failing. It also exposes another lane that delivers nothing.
//
// The handshake prevents misconfiguration only. TLS authenticates a connection
// before it: the dialer uses Config.Credentials, and the caller of
// ServeConnection has checked the peer's role.
//
// Any goroutine may call any method, except that the callbacks of Config must
// not call Close. They run concurrently on the transport's goroutines and on
// the pollers, never within Send.
package transport
