package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// dropIncomingPackets makes conn silent without closing it, as a partition does.
func dropIncomingPackets(t *testing.T, conn *net.TCPConn) {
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
	accepted := make(chan net.Conn, 2)
	network.listen(2, "", func(conn net.Conn) {
		accepted <- conn
		destination.ServeConnection(conn)
	})
	source.Send(2, []byte("before"), true)
	destination.requireFrame(t, 1, "before")

	dropIncomingPackets(t, waitForValue(t, accepted).(*net.TCPConn))
	source.Send(2, []byte("lost"), true)
	source.requireLoss(t, 2)
	source.Send(2, []byte("after"), true)
	destination.requireFrame(t, 1, "after")
}
