//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setAcknowledgementTimeout does nothing, because TCP_USER_TIMEOUT is specific
// to Linux. The write deadline ends a dead connection once its buffer is full.
func setAcknowledgementTimeout(syscall.RawConn, time.Duration) error { return nil }
