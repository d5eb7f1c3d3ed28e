package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// closeCheckInterval bounds the time for which readSocketStream can overlook
// the end of a connection.
const closeCheckInterval = time.Second

// ServeConnection receives frames from an accepted connection whose Magic was
// consumed. It closes conn and returns when the connection ends. An unwrapped
// *net.TCPConn needs the fewest system calls.
func (t *Transport) ServeConnection(conn net.Conn) {
	defer t.closeOnShutdown(conn)()
	if !t.registerTask() {
		return
	}
	defer t.tasks.Done()
	peer, err := t.acceptHandshake(conn)
	if err != nil {
		// The dialer logs its first refusal as a warning; it retries too often to do so here.
		t.config.Logger.Debug("refused a peer connection", "error", err)
		return
	}
	var frameError error
	decoder := newFrameDecoder(func(frame []byte) error {
		return t.config.Receive(peer, frame)
	})
	decode := func(byteCount int) (accepted bool) {
		frameError = decoder.decodeBytes(byteCount)
		// Closing conn does not interrupt a readSocketStream that never runs out of data.
		return frameError == nil && t.lifetime.Err() == nil
	}
	if socket, isSocket := conn.(*net.TCPConn); isSocket {
		err = readSocketStream(socket, decoder.getFreeSpace, decode)
	} else {
		err = readStream(conn, decoder.getFreeSpace, decode)
	}
	if frameError != nil {
		t.config.Logger.Warn("closed a peer connection after a rejected frame", "peer", peer, "error", frameError)
	} else {
		t.config.Logger.Debug("peer connection ended", "peer", peer, "error", err)
	}
}

// readStream reads into getBuffer until the stream ends or consume returns false.
func readStream(reader io.Reader, getBuffer func() []byte, consume func(byteCount int) bool) error {
	for {
		byteCount, err := reader.Read(getBuffer())
		if !consume(byteCount) || err != nil {
			return err
		}
	}
}

// readSocketStream is readStream with half the system calls: a short read has
// emptied the socket, so it awaits the poller's next event without first reading
// EAGAIN. An end of stream that arrived with the data raises no further event,
// so a deadline forces one more read after activity.
func readSocketStream(conn *net.TCPConn, getBuffer func() []byte, consume func(byteCount int) bool) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var result error
	var deadlineIsSet bool
	readAvailable := func(descriptor uintptr) (done bool) {
		for {
			buffer := getBuffer()
			byteCount, err := readSocket(descriptor, buffer)
			switch {
			case errors.Is(err, syscall.EAGAIN):
				return false
			case errors.Is(err, syscall.EINTR):
				continue
			case err != nil || byteCount == 0:
				result = os.NewSyscallError("read", err)
				return true
			case !consume(byteCount):
				return true
			case byteCount < len(buffer):
				if !deadlineIsSet {
					deadlineIsSet = true
					result = conn.SetReadDeadline(time.Now().Add(closeCheckInterval))
				}
				return result != nil
			}
		}
	}
	for {
		if err := rawConn.Read(readAvailable); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(result, err)
		}
		deadlineIsSet = false
		if err := conn.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
	}
}
