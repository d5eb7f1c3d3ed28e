//go:build unix

package client

import (
	"net"
	"syscall"
)

// newNonblockingWriter returns nil if socket has no descriptor.
func newNonblockingWriter(socket net.Conn) nonblockingWriter {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil
	}
	var remaining []byte
	writeOnce := func(descriptor uintptr) bool {
		if byteCount, err := syscall.Write(int(descriptor), remaining); err == nil {
			remaining = remaining[byteCount:]
		}
		return true
	}
	return func(data []byte) int {
		remaining = data
		// The sender's write reports an error.
		_ = raw.Write(writeOnce)
		byteCount := len(data) - len(remaining)
		remaining = nil
		return byteCount
	}
}

// hasUnreadBytes reports whether socket has received bytes that no goroutine has read. It does not block.
func hasUnreadBytes(socket net.Conn) bool {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	var byteCount int
	// The receiver's read reports an error.
	_ = raw.Control(func(descriptor uintptr) {
		byteCount, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return byteCount > 0
}
