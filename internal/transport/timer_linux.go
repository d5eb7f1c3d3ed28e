package transport

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a timerfd in the runtime's poller. An idle runtime rounds
// its own timers to the millisecond of epoll_wait's timeout.
type descriptorTimer struct {
	file    *os.File
	rawConn syscall.RawConn
}

func newPreciseTimer() (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	rawConn, err := file.SyscallConn()
	if err != nil {
		file.Close()
		return nil, err
	}
	return &descriptorTimer{file: file, rawConn: rawConn}, nil
}

func (t *descriptorTimer) set(delay time.Duration) {
	// Control fails only after close.
	_ = t.rawConn.Control(func(descriptor uintptr) {
		// A zero value would disarm the timer.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		if errno != 0 {
			panic(fmt.Sprintf("timerfd_settime with delay=%v: %v", delay, errno))
		}
	})
}

// run never reads the descriptor: the poller is edge-triggered, and setting the
// timer clears its expiration count.
func (t *descriptorTimer) run(expire func()) {
	// Read returns only after close.
	_ = t.rawConn.Read(func(uintptr) (done bool) {
		expire()
		return false
	})
}

func (t *descriptorTimer) close() { t.file.Close() }
