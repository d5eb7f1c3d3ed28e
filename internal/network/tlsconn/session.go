package tlsconn

import "errors"

const (
	// maxWriteBytes bounds the time for which one write encrypts, and its buffers.
	maxWriteBytes      = 128 << 10
	minReadBufferBytes = 2 << 10
	maxReadBufferBytes = 64 << 10
)

// Session encrypts and decrypts the bytes of a detached connection. The methods
// of a nil Session pass the bytes on unchanged.
type Session struct {
	conn *Conn
	// ciphertext encrypts plaintextBytes bytes, and unsent is its suffix.
	ciphertext, unsent []byte
	plaintextBytes     int
}

// Write encrypts a prefix of data and calls write, which may take only a part of
// the ciphertext. It returns the length of the prefix once write has taken all of
// it. Until then it returns 0, and the next call must pass the same data.
func (s *Session) Write(data []byte, write func([]byte) (int, error)) (int, error) {
	if s == nil {
		return write(data)
	}
	if len(s.unsent) == 0 {
		var err error
		if s.plaintextBytes, err = s.conn.Write(data[:min(len(data), maxWriteBytes)]); err != nil {
			return 0, err
		}
		s.ciphertext = s.conn.socket.takeOutput(s.ciphertext)
		s.unsent = s.ciphertext
	}
	byteCount, err := write(s.unsent)
	if s.unsent = s.unsent[byteCount:]; err != nil || len(s.unsent) > 0 {
		return 0, err
	}
	return s.plaintextBytes, nil
}

// Stream is the same as poller.Stream.
type Stream interface {
	GetFreeSpace() []byte
	Consume(byteCount int) error
}

// WrapStream returns a Stream that takes ciphertext and passes its plaintext on.
func (s *Session) WrapStream(plaintext Stream) Stream {
	if s == nil {
		return plaintext
	}
	return &decryptingStream{conn: s.conn, plaintext: plaintext, buffer: make([]byte, minReadBufferBytes)}
}

type decryptingStream struct {
	conn      *Conn
	plaintext Stream
	buffer    []byte
}

func (d *decryptingStream) GetFreeSpace() []byte { return d.buffer }

// Consume delivers every complete record, because no event follows for bytes
// that have left the kernel.
func (d *decryptingStream) Consume(byteCount int) error {
	if err := d.conn.checkPeer(); err != nil {
		return err
	}
	d.conn.socket.input = d.buffer[:byteCount]
	if byteCount == len(d.buffer) && byteCount < maxReadBufferBytes {
		d.buffer = make([]byte, 2*byteCount)
	}
	for {
		plaintextBytes, readErr := d.conn.Conn.Read(d.plaintext.GetFreeSpace())
		if plaintextBytes > 0 {
			if err := d.plaintext.Consume(plaintextBytes); err != nil {
				return err
			}
		}
		if errors.Is(readErr, errWouldBlock) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}
