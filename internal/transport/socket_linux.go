package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawTransferBytes bounds a system call that the scheduler cannot preempt.
const maxRawTransferBytes = 64 << 10

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeSocket(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transferBytes makes a short non-blocking call without telling the scheduler,
// which would wake its monitor thread and might hand the processor to another thread.
func transferBytes(call, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	var byteCount uintptr
	var errno syscall.Errno
	if len(data) <= maxRawTransferBytes {
		byteCount, _, errno = unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	} else {
		byteCount, _, errno = unix.Syscall6(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// setAcknowledgementTimeout makes the kernel end a connection whose sent bytes
// stay unacknowledged for timeout.
func setAcknowledgementTimeout(rawConn syscall.RawConn, timeout time.Duration) error {
	var optionError error
	err := rawConn.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, os.NewSyscallError("setsockopt TCP_USER_TIMEOUT", optionError))
}
