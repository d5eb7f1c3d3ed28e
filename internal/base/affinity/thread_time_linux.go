package affinity

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadThreadTime returns the CPU time of the calling thread. Any goroutine may call it.
func ReadThreadTime() time.Duration {
	var now unix.Timespec
	// The call cannot fail on a kernel that Go supports.
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}
