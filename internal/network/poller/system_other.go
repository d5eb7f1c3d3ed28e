//go:build !linux

package poller

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// unreadBytesRequest is the ioctl FIONREAD.
const unreadBytesRequest = 0x4004667f

// systemPoller uses poll and a pipe. Its timeouts are whole milliseconds.
type systemPoller struct {
	pipe  [2]int
	mutex sync.Mutex
	// interests starts with the read end of pipe.
	interests []unix.PollFd
	// collectedAt stays zero, because every socket ends a wait.
	collectedAt time.Duration
}

func newSystemPoller() (*systemPoller, error) {
	s := &systemPoller{}
	if err := unix.Pipe(s.pipe[:]); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	unix.CloseOnExec(s.pipe[0])
	unix.CloseOnExec(s.pipe[1])
	return s, errors.Join(unix.SetNonblock(s.pipe[0], true), unix.SetNonblock(s.pipe[1], true), s.setInterest(s.pipe[0], 0, eventReadable))
}

func (s *systemPoller) setInterest(descriptor int, _, next eventMask) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interests = slices.DeleteFunc(s.interests, func(interest unix.PollFd) bool { return int(interest.Fd) == descriptor })
	if next != 0 {
		s.interests = append(s.interests, unix.PollFd{Fd: int32(descriptor), Events: int16(next)})
	}
	s.interrupt()
	return nil
}

// setUndelayedInterest does nothing, because every socket ends a wait.
func (*systemPoller) setUndelayedInterest(int, eventMask, eventMask) error { return nil }

func (*systemPoller) watchEvent(int, func()) error { return errors.ErrUnsupported }

func (*systemPoller) setWatching(bool) {}

// interrupt may find the pipe full, which interrupts just as well.
func (s *systemPoller) interrupt() { _, _ = unix.Write(s.pipe[1], []byte{0}) }

func (s *systemPoller) wait(now, deadline time.Duration, _ waitMode, onEvents func(descriptor int, events eventMask)) {
	s.mutex.Lock()
	interests := slices.Clone(s.interests)
	s.mutex.Unlock()
	// After an interrupted call no descriptor has events.
	_, _ = unix.Poll(interests, int((min(max(deadline-now, 0), time.Minute) + time.Millisecond - 1).Milliseconds()))
	if interests[0].Revents != 0 {
		_, _ = unix.Read(s.pipe[0], make([]byte, 64))
	}
	for _, interest := range interests[1:] {
		if interest.Revents != 0 {
			onEvents(int(interest.Fd), eventMask(interest.Revents))
		}
	}
}

func sleepThread(duration time.Duration) { time.Sleep(duration) }

func (s *systemPoller) close() {
	unix.Close(s.pipe[0])
	unix.Close(s.pipe[1])
}

// ReadDescriptor reads from a non-blocking socket.
func ReadDescriptor(descriptor int, buffer []byte) (int, error) {
	byteCount, err := unix.Read(descriptor, buffer)
	return max(byteCount, 0), err
}

// WriteDescriptor writes to a non-blocking socket.
func WriteDescriptor(descriptor int, data []byte) (int, error) {
	byteCount, err := unix.Write(descriptor, data)
	return max(byteCount, 0), err
}

func disableQuickAcknowledgement(int) {}
