package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/network/tlsconn"
)

// maxReadsPerEvent keeps one busy socket from delaying the loop's iteration.
const maxReadsPerEvent = 4

// Stream consumes the bytes of a Socket, on the Poller's goroutine.
type Stream interface {
	// GetFreeSpace returns a non-empty buffer for the next bytes.
	GetFreeSpace() []byte
	// Consume takes the first byteCount bytes of that buffer. An error ends the Socket.
	Consume(byteCount int) error
}

// eventMask is a set of readiness events. An error or a hang-up counts as both.
type eventMask int16

const (
	eventReadable eventMask = unix.POLLIN
	eventWritable eventMask = unix.POLLOUT
)

// Socket is a connection that a Poller reads.
type Socket struct {
	poller *Poller
	// session is nil without TLS.
	session *tlsconn.Session
	stream  Stream
	ended   chan struct{}
	cause   error

	// readMutex and writeMutex keep Close from releasing the descriptor while it is in
	// use. They are separate because a Stream may write while Close waits for it.
	readMutex  sync.Mutex
	writeMutex sync.RWMutex
	descriptor int
	endOnce    sync.Once

	// interestMutex guards the next three fields. undelayedInterest is interest, without eventReadable if isDelayed.
	interestMutex               sync.Mutex
	interest, undelayedInterest eventMask
	isDelayed, isEnding         bool
	// writable receives one signal for each time that interest gains eventWritable.
	writable chan struct{}
}

// Adopt takes a TCP or TLS connection away from the Go runtime, which would otherwise wake a thread
// for each packet, and closes it. Nothing is read before Start. The caller must
// close the Socket.
func (p *Poller) Adopt(connection net.Conn) (*Socket, error) {
	conn, session := tlsconn.Detach(connection)
	defer conn.Close()
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{poller: p, session: session, ended: make(chan struct{}), writable: make(chan struct{}, 1)}
	controlErr := rawConn.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	p.setSocket(s.descriptor, s)
	return s, nil
}

// Start passes the incoming bytes to stream.
func (s *Socket) Start(stream Stream) {
	s.RunBetweenReads(func() { s.stream = s.session.WrapStream(stream) })
	s.SetReading(true)
}

func (p *Poller) setSocket(descriptor int, socket *Socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sockets := slices.Clone(*p.sockets.Load())
	sockets = append(sockets, make([]*Socket, max(0, descriptor+1-len(sockets)))...)
	sockets[descriptor] = socket
	p.sockets.Store(&sockets)
}

// SetReading pauses or resumes reading.
func (s *Socket) SetReading(isReading bool) { s.setInterest(eventReadable, isReading) }

// SetDelayed states whether the Stream holds its input for at least Options.InputDelay. Such input does
// not wake a Poller that wakes within that time anyway.
func (s *Socket) SetDelayed(isDelayed bool) {
	s.updateInterest(func() eventMask {
		s.isDelayed = isDelayed
		return s.interest
	})
}

func (s *Socket) setInterest(event eventMask, isEnabled bool) {
	s.updateInterest(func() eventMask {
		if isEnabled {
			return s.interest | event
		}
		return s.interest &^ event
	})
}

// updateInterest calls getNext with interestMutex held. It has no effect once the Socket has ended.
func (s *Socket) updateInterest(getNext func() eventMask) {
	var err error
	s.interestMutex.Lock()
	if !s.isEnding {
		err = s.applyInterest(getNext())
	}
	s.interestMutex.Unlock()
	if err != nil {
		s.End(err)
	}
}

// applyInterest requires interestMutex.
func (s *Socket) applyInterest(next eventMask) error {
	nextUndelayed := next
	if s.isDelayed {
		nextUndelayed &^= eventReadable
	}
	system := s.poller.system
	err := errors.Join(system.setInterest(s.descriptor, s.interest, next), system.setUndelayedInterest(s.descriptor, s.undelayedInterest, nextUndelayed))
	s.interest, s.undelayedInterest = next, nextUndelayed
	return err
}

func (s *Socket) handleEvents(events eventMask) {
	if events&^eventReadable != 0 {
		s.setInterest(eventWritable, false)
		select {
		case s.writable <- struct{}{}:
		default:
		}
	}
	if events&^eventWritable != 0 {
		s.readAvailable()
	}
}

func (s *Socket) readAvailable() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.stream == nil {
		return
	}
	for range maxReadsPerEvent {
		select {
		case <-s.ended:
			return
		default:
		}
		buffer := s.stream.GetFreeSpace()
		byteCount, err := ReadDescriptor(s.descriptor, buffer)
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
			return
		case err != nil:
			s.End(os.NewSyscallError("read", err))
		case byteCount == 0:
			s.End(io.EOF)
		default:
			if err := s.stream.Consume(byteCount); err != nil {
				s.End(err)
			}
		}
		if byteCount < len(buffer) {
			return
		}
	}
}

// RunBetweenReads lets another goroutine use the state of the Stream. It skips task if the Socket has ended.
func (s *Socket) RunBetweenReads(task func()) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	select {
	case <-s.ended:
	default:
		task()
	}
}

// Write writes a prefix of data. If the socket's buffer is full, it waits for at
// most timeout, and with a zero timeout it returns 0 bytes at once. The next call
// must start with the bytes that remain, because TLS may have sent a part of them. The
// Poller ends the wait, so its own goroutine must pass a zero timeout.
func (s *Socket) Write(data []byte, timeout time.Duration) (int, error) {
	return s.session.Write(data, func(data []byte) (int, error) { return s.writeRaw(data, timeout) })
}

func (s *Socket) writeRaw(data []byte, timeout time.Duration) (int, error) {
	s.writeMutex.RLock()
	defer s.writeMutex.RUnlock()
	for deadline := ReadClock() + timeout; s.descriptor >= 0; {
		byteCount, err := WriteDescriptor(s.descriptor, data)
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return byteCount, os.NewSyscallError("write", err)
		}
		remaining := deadline - ReadClock()
		if timeout == 0 {
			return 0, nil
		} else if remaining <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		s.waitUntilWritable(remaining)
	}
	return 0, net.ErrClosed
}

// waitUntilWritable occupies no thread, because any number of sockets may wait. It can return early.
func (s *Socket) waitUntilWritable(timeout time.Duration) {
	s.setInterest(eventWritable, true)
	select {
	case <-s.writable:
	case <-s.ended: // The next write fails.
	case <-time.After(timeout):
	}
}

// DelayAcknowledgements makes the kernel acknowledge every second small packet instead of
// each, until the connection pauses. Only the Stream may call it.
func (s *Socket) DelayAcknowledgements() { disableQuickAcknowledgement(s.descriptor) }

// CountUnreadBytes returns the bytes that the Poller has not read yet, or zero for a closed Socket.
func (s *Socket) CountUnreadBytes() int {
	s.writeMutex.RLock()
	defer s.writeMutex.RUnlock()
	byteCount, _ := unix.IoctlGetInt(s.descriptor, unreadBytesRequest)
	return byteCount
}

// End stops reading and writing, and makes WaitUntilEnded return the first cause.
func (s *Socket) End(cause error) {
	s.endOnce.Do(func() {
		s.cause = cause
		s.interestMutex.Lock()
		defer s.interestMutex.Unlock()
		s.isEnding = true
		// Both fail only for a socket that is paused or already disconnected.
		_ = s.applyInterest(0)
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
		close(s.ended)
	})
}

// WaitUntilEnded returns io.EOF if the other side closed the connection.
func (s *Socket) WaitUntilEnded() error {
	<-s.ended
	return s.cause
}

// Close ends the Socket. Its Stream is not called after Close returns, so it
// must not call Close itself.
func (s *Socket) Close() {
	s.End(net.ErrClosed)
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.poller.setSocket(s.descriptor, nil)
	unix.Close(s.descriptor)
	s.descriptor = -1
}
