//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeSocket(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// setAcknowledgementTimeout does nothing, because TCP_USER_TIMEOUT is specific
// to Linux. The write deadline ends a dead connection once its buffer is full.
func setAcknowledgementTimeout(syscall.RawConn, time.Duration) error { return nil }
