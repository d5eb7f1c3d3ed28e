package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/network/tlsconn"
)

// maxBlockingWriteBytes is the progress that a peer must make within stallTimeout.
const maxBlockingWriteBytes = 256 << 10

// socketWriter writes to an outbound connection, from one goroutine at a time.
type socketWriter struct {
	conn    *net.TCPConn
	rawConn syscall.RawConn
	// session is nil without TLS.
	session *tlsconn.Session

	// writeCallback passes its argument and results through these fields, so
	// that a write allocates no closure.
	writeCallback func(descriptor uintptr) bool
	data          []byte
	writtenBytes  int
	err           error
}

func newSocketWriter(connection net.Conn) (*socketWriter, error) {
	conn, session := tlsconn.Detach(connection)
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	w := &socketWriter{conn: conn, rawConn: rawConn, session: session}
	w.writeCallback = func(descriptor uintptr) bool {
		w.writtenBytes, w.err = poller.WriteDescriptor(int(descriptor), w.data)
		return true
	}
	return w, setAcknowledgementTimeout(rawConn, stallTimeout)
}

// writeWithoutBlocking writes as much of data as the socket buffer takes.
func (w *socketWriter) writeWithoutBlocking(data []byte) (int, error) {
	return w.session.Write(data, w.writeRawWithoutBlocking)
}

func (w *socketWriter) writeRawWithoutBlocking(data []byte) (int, error) {
	w.data = data
	err := w.rawConn.Write(w.writeCallback)
	w.data = nil
	switch {
	case err != nil:
		return 0, err
	case errors.Is(w.err, syscall.EAGAIN), errors.Is(w.err, syscall.EINTR):
		return 0, nil
	}
	return w.writtenBytes, os.NewSyscallError("write", w.err)
}

// writeWithTimeout writes a prefix of data and waits for at most stallTimeout.
func (w *socketWriter) writeWithTimeout(data []byte) (int, error) {
	return w.session.Write(data, w.writeRawWithTimeout)
}

func (w *socketWriter) writeRawWithTimeout(data []byte) (int, error) {
	if err := w.conn.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	writtenBytes, err := w.conn.Write(data[:min(len(data), maxBlockingWriteBytes)])
	if err != nil {
		return writtenBytes, err
	}
	return writtenBytes, w.conn.SetWriteDeadline(time.Time{})
}

// abort resets the connection, which discards what the socket buffer still holds.
func (w *socketWriter) abort() {
	_ = w.conn.SetLinger(0) // fails only if the socket is already closed
	w.conn.Close()
}
