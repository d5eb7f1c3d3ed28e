package certs

import (
	"crypto/tls"
	"net"
	"time"
)

// clientReloadDelay is the time from the use of a connection until a client reads its directory again.
const clientReloadDelay = time.Second

// EnforcePeerCheck returns a dialed connection whose reads and writes fail once
// NewPeerCheck does. c may be nil. A connection whose configuration disabled
// verification is returned unchanged.
func (c *Credentials) EnforcePeerCheck(connection net.Conn, state *tls.ConnectionState) net.Conn {
	if len(state.VerifiedChains) == 0 {
		return connection
	}
	return &checkedConnection{Conn: connection, credentials: c, checkPeer: c.NewPeerCheck(state)}
}

// scheduleReload lets a client's open connections detect a removed CA. A node
// reloads its identity itself, because it logs each change.
func (c *Credentials) scheduleReload() {
	if c == nil || c.nodeHost != "" || c.isReloadScheduled.Load() || c.isReloadScheduled.Swap(true) {
		return
	}
	time.AfterFunc(clientReloadDelay, func() {
		// After an error, the previous identity stays in use.
		_, _ = c.Reload()
		c.isReloadScheduled.Store(false)
	})
}

type checkedConnection struct {
	net.Conn
	credentials *Credentials
	checkPeer   func() error
}

// Read checks after the wait, so it returns nothing that arrived after the expiry.
func (c *checkedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if checkErr := c.checkPeer(); checkErr != nil {
		return 0, checkErr
	}
	return byteCount, err
}

// Write closes the connection if the check fails, because gRPC reconnects only after a failed read.
func (c *checkedConnection) Write(data []byte) (int, error) {
	c.credentials.scheduleReload()
	if err := c.checkPeer(); err != nil {
		c.Close()
		return 0, err
	}
	return c.Conn.Write(data)
}
