package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootTime returns the time since boot, suspended time included.
func readBootTime() time.Duration {
	var now unix.Timespec
	// The call cannot fail on a kernel that Go supports.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return time.Duration(now.Nano())
}
