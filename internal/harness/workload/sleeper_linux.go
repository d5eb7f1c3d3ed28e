package workload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleeper waits on a timerfd in the runtime's poller. time.Sleep overshoots by
// up to 1 ms in an idle process, which would count as transfer latency.
type sleeper struct {
	descriptor int
	file       *os.File
}

func newSleeper() (*sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &sleeper{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepFor requires a positive duration, because zero disarms the timer.
func (s *sleeper) sleepFor(duration time.Duration) error {
	if err := unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err := s.file.Read(expirationCount[:])
	return err
}

func (s *sleeper) close() { s.file.Close() }
