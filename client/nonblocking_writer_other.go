//go:build !unix

package client

import "net"

func newNonblockingWriter(net.Conn) nonblockingWriter { return nil }
