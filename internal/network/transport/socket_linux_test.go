package transport

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// dropIncomingPackets makes conn silent without closing it, as a partition does.
func dropIncomingPackets(t *testing.T, conn *os.File) {
	t.Cleanup(func() { conn.Close() })
	rawConn, err := conn.SyscallConn()
	requireNoError(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	requireNoError(t, rawConn.Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	network := &testNetwork{t: t}
	source, destination := network.createNode(Config{NodeID: 1}), network.createNode(Config{NodeID: 2})
	accepted := make(chan *os.File, 2)
	network.listen(2, "", func(conn net.Conn) {
		// ServeConnection closes conn, so the filter is set through a duplicate.
		rawConn, _ := conn.(*net.TCPConn).SyscallConn()
		_ = rawConn.Control(func(descriptor uintptr) {
			duplicate, _ := unix.Dup(int(descriptor))
			accepted <- os.NewFile(uintptr(duplicate), "socket")
		})
		destination.ServeConnection(conn)
	})
	source.Send(2, urgentLane, []byte("before"))
	destination.requireFrame(t, 1, "before")

	dropIncomingPackets(t, waitForValue(t, accepted))
	source.Send(2, urgentLane, []byte("lost"))
	source.requireLoss(t, 2)
	source.Send(2, urgentLane, []byte("after"))
	destination.requireFrame(t, 1, "after")
}
