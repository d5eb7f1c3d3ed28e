// Package tlsconn lets an event loop read and write a TLS connection without
// blocking and without another goroutine.
//
// A Conn starts as an ordinary net.Conn, on which one goroutine performs the
// handshake. Detach then separates it into the TCP connection and a Session,
// which runs crypto/tls on memory: the caller moves the ciphertext.
//
// One goroutine at a time may read a Session, and one at a time may write it.
package tlsconn
