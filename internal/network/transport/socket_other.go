//go:build !linux

package transport

import (
	"net"
	"time"
)

// setAcknowledgementTimeout does nothing, because TCP_USER_TIMEOUT is specific
// to Linux. The deliveryMonitor ends a dead connection instead.
func setAcknowledgementTimeout(*net.TCPConn, time.Duration) error { return nil }
