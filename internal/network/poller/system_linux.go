package poller

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawTransferBytes bounds a system call that the scheduler cannot preempt.
const maxRawTransferBytes = 256 << 10

// watchedEventKey replaces the descriptor in the events of Poller.WatchEvent.
const watchedEventKey = -1

const unreadBytesRequest = unix.TIOCINQ

// systemPoller is an epoll instance with an eventfd and a timerfd. Both are
// edge-triggered and never read. Its calls are raw, because an ordinary system
// call wakes the runtime's monitor thread, which then polls every 20 µs.
type systemPoller struct {
	epoll, event, timer int
	// undelayedEpoll has the descriptors of epoll without the delayed sockets. Only its readiness is used.
	undelayedEpoll int
	// timerAt is when the timer expires. It is left running if nothing is due earlier.
	timerAt        time.Duration
	events         [128]unix.EpollEvent
	onWatchedEvent func()
	// watchedEvent is the descriptor of watchEvent. It is in both epoll sets while isWatching is set.
	watchedEvent int
	isWatching   bool
	// collectedAt is the time of the latest check of all sockets.
	collectedAt time.Duration
	// gate is in the runtime's poller and contains epoll, armed only while parked.
	gate           *os.File
	gateDescriptor int
	gateConn       syscall.RawConn
}

func newSystemPoller() (*systemPoller, error) {
	s := &systemPoller{}
	var errs [5]error
	s.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.event, errs[1] = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	s.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	s.gateDescriptor, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.undelayedEpoll, errs[4] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(s.gateDescriptor, true),
		controlEpoll(s.epoll, unix.EPOLL_CTL_ADD, s.event, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(s.epoll, unix.EPOLL_CTL_ADD, s.timer, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(s.undelayedEpoll, unix.EPOLL_CTL_ADD, s.event, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(s.undelayedEpoll, unix.EPOLL_CTL_ADD, s.timer, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(s.gateDescriptor, unix.EPOLL_CTL_ADD, s.epoll, unix.EPOLLONESHOT))
	s.gate = os.NewFile(uintptr(s.gateDescriptor), "epoll")
	if err == nil {
		s.gateConn, err = s.gate.SyscallConn()
	}
	if err != nil {
		s.close()
		return nil, os.NewSyscallError("create poller", err)
	}
	return s, nil
}

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// setInterest relies on epoll's events having the values of those of poll.
func (s *systemPoller) setInterest(descriptor int, previous, next eventMask) error {
	return changeInterest(s.epoll, descriptor, previous, next)
}

// setUndelayedInterest selects the events that end a wait with waitForUndelayed.
func (s *systemPoller) setUndelayedInterest(descriptor int, previous, next eventMask) error {
	return changeInterest(s.undelayedEpoll, descriptor, previous, next)
}

func changeInterest(epoll, descriptor int, previous, next eventMask) error {
	if previous == next {
		return nil
	}
	operation := unix.EPOLL_CTL_MOD
	if next == 0 {
		operation = unix.EPOLL_CTL_DEL
	} else if previous == 0 {
		operation = unix.EPOLL_CTL_ADD
	}
	return os.NewSyscallError("epoll_ctl", controlEpoll(epoll, operation, descriptor, uint32(next)))
}

func (s *systemPoller) watchEvent(descriptor int, handler func()) error {
	s.watchedEvent, s.onWatchedEvent, s.isWatching = descriptor, handler, true
	return s.controlWatchedEvent(unix.EPOLL_CTL_ADD)
}

// setWatching follows watchEvent. An eventfd that was incremented at any earlier time is reported once when the watch resumes.
func (s *systemPoller) setWatching(isWatching bool) {
	if isWatching == s.isWatching {
		return
	}
	s.isWatching = isWatching
	operation := unix.EPOLL_CTL_DEL
	if isWatching {
		operation = unix.EPOLL_CTL_ADD
	}
	_ = s.controlWatchedEvent(operation) // Another Poller always watches, so a failure costs only time.
}

func (s *systemPoller) controlWatchedEvent(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: watchedEventKey}
	return os.NewSyscallError("epoll_ctl", errors.Join(
		unix.EpollCtl(s.epoll, operation, s.watchedEvent, &event), unix.EpollCtl(s.undelayedEpoll, operation, s.watchedEvent, &event)))
}

func (s *systemPoller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(s.event), uintptr(unsafe.Pointer(&increment)), 8)
}

// collectEvents returns 0 if a signal, such as a preemption request, interrupts it.
func (s *systemPoller) collectEvents(epoll, timeoutMilliseconds int) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), uintptr(timeoutMilliseconds), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// wait calls onEvents for the sockets that are ready. It may return before deadline.
func (s *systemPoller) wait(now, deadline time.Duration, mode waitMode, onEvents func(descriptor int, events eventMask)) {
	eventCount := 0
	s.collectedAt = now
	if deadline > now {
		if deadline < s.timerAt || s.timerAt <= now {
			s.timerAt = deadline
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline - now))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		}
		switch mode {
		case waitForAll:
			eventCount = s.collectEvents(s.epoll, -1)
		case waitForUndelayed:
			s.collectEvents(s.undelayedEpoll, -1)
		case waitParked:
			s.park()
		}
		s.collectedAt = ReadClock()
	}
	if deadline <= now || mode != waitForAll {
		eventCount = s.collectEvents(s.epoll, 0)
	}
	for _, event := range s.events[:eventCount] {
		if descriptor := int(event.Fd); descriptor == s.timer {
			s.timerAt = 0
		} else if descriptor == watchedEventKey {
			s.onWatchedEvent()
		} else if descriptor != s.event {
			onEvents(descriptor, eventMask(event.Events))
		}
	}
}

// sleepThread returns within about duration, and at once if that is below the kernel's timer slack.
func sleepThread(duration time.Duration) {
	const timerSlack = 50 * time.Microsecond
	if duration > timerSlack {
		timeout := unix.NsecToTimespec(int64(duration - timerSlack))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// park blocks the goroutine until epoll has an event.
func (s *systemPoller) park() {
	isArmed := false
	// Read fails only after close.
	_ = s.gateConn.Read(func(uintptr) (done bool) {
		if isArmed {
			return true
		}
		isArmed = true
		return controlEpoll(s.gateDescriptor, unix.EPOLL_CTL_MOD, s.epoll, unix.EPOLLIN|unix.EPOLLONESHOT) != nil
	})
	s.collectEvents(s.gateDescriptor, 0) // Taking the event disarms the gate.
}

func (s *systemPoller) close() {
	s.gate.Close()
	for _, descriptor := range [...]int{s.epoll, s.undelayedEpoll, s.event, s.timer} {
		unix.Close(descriptor)
	}
}

// ReadDescriptor reads from a non-blocking socket.
func ReadDescriptor(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// WriteDescriptor writes to a non-blocking socket.
func WriteDescriptor(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(call uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), maxRawTransferBytes)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

func disableQuickAcknowledgement(descriptor int) {
	var value int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&value)), 4, 0)
}
