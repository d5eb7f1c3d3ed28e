package tlsconn

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
)

const (
	// A TLS record starts with its type (1 byte), version (2) and length (2).
	recordHeaderBytes  = 5
	recordLengthOffset = 3
	// maxOutputBytes is reached only if the peer keeps requesting key updates,
	// whose responses wait for the next write.
	maxOutputBytes = 2 * maxWriteBytes
)

// errWouldBlock is temporary, so crypto/tls keeps a partial record and can be read again.
var errWouldBlock = os.ErrDeadlineExceeded

type socketMode uint8

const (
	// modeHandshake never reads past the end of a record. Data that follows the
	// handshake therefore stays in the kernel, where a poller sees it.
	modeHandshake socketMode = iota
	modeBlocking
	modeDetached
)

// socket is the connection below crypto/tls.
type socket struct {
	net.Conn
	mode   socketMode
	source io.Reader
	// input is ciphertext that crypto/tls has not read yet.
	input             []byte
	unreadRecordBytes int

	// mutex guards output, to which a read appends alerts and key updates.
	mutex  sync.Mutex
	output []byte
}

func newSocket(connection net.Conn, prefix []byte) *socket {
	return &socket{Conn: connection, source: io.MultiReader(bytes.NewReader(prefix), connection)}
}

func (s *socket) Read(buffer []byte) (int, error) {
	switch {
	case len(s.input) > 0:
		byteCount := copy(buffer, s.input)
		s.input = s.input[byteCount:]
		return byteCount, nil
	case s.mode == modeDetached:
		return 0, errWouldBlock
	case s.mode == modeBlocking:
		return s.source.Read(buffer)
	case s.unreadRecordBytes > 0:
		byteCount, err := s.source.Read(buffer[:min(len(buffer), s.unreadRecordBytes)])
		s.unreadRecordBytes -= byteCount
		return byteCount, err
	}
	header := make([]byte, recordHeaderBytes)
	if _, err := io.ReadFull(s.source, header); err != nil {
		return 0, err
	}
	s.input, s.unreadRecordBytes = header, int(binary.BigEndian.Uint16(header[recordLengthOffset:]))
	return s.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	if s.mode != modeDetached {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if unsentBytes := len(s.output) + len(data); unsentBytes > maxOutputBytes {
		return 0, fmt.Errorf("unsent_tls_bytes=%d exceeds max_unsent_tls_bytes=%d", unsentBytes, maxOutputBytes)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// takeOutput returns the ciphertext written so far, and continues in spare.
func (s *socket) takeOutput(spare []byte) (output []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output, s.output = s.output, spare[:0]
	return output
}
