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
