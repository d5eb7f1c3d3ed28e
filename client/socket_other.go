//go:build !unix

package client

import "net"

func newNonblockingWriter(net.Conn) nonblockingWriter { return nil }

func hasUnreadBytes(net.Conn) bool { return false }
