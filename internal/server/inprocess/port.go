package inprocess

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// reservePort binds a socket to a free port without listening. Until it is closed, the kernel assigns that port
// to no other socket, so a stopped node can listen there again. Connections are refused meanwhile.
func reservePort() (address string, reservation *os.File, err error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return "", nil, err
	}
	unix.CloseOnExec(descriptor)
	reservation = os.NewFile(uintptr(descriptor), "port reservation")
	err = errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(descriptor, &unix.SockaddrInet4{}))
	bound, nameErr := unix.Getsockname(descriptor)
	if err = errors.Join(err, nameErr); err != nil {
		return "", nil, errors.Join(err, reservation.Close())
	}
	return fmt.Sprintf("127.0.0.1:%d", bound.(*unix.SockaddrInet4).Port), reservation, nil
}
