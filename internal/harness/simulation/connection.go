package simulation

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// Connection is one client's connection to a host. The node sees which requests share it.
type Connection struct {
	host  *Host
	state *coordinator.Connection
	// process is the one that state belongs to.
	process *process
	// shared is nil, or has the activity of all connections with the same client ID.
	shared *Connection
}

// Connect returns a new connection, which reconnects by itself after a restart of the host.
func (h *Host) Connect() *Connection { return &Connection{host: h} }

// ConnectWithSameClientID returns a new connection whose activity is recorded in c, which itself carries no request.
func (c *Connection) ConnectWithSameClientID() *Connection {
	return &Connection{host: c.host, shared: c}
}

func (c *Connection) getState() *coordinator.Connection {
	if c.state == nil || c.process != c.host.process {
		c.state, c.process = &coordinator.Connection{}, c.host.process
		if c.shared != nil {
			c.state.Shared = c.shared.getState()
		}
	}
	return c.state
}

// Submit is Host.Submit on this connection.
func (c *Connection) Submit(request *parakvv1.Request) *Call {
	return c.host.submitOnConnection(request, c.getState())
}

// SendHeartbeat sends a frame without requests.
func (c *Connection) SendHeartbeat() {
	state, p := c.getState(), c.host.process
	if p != nil {
		p.schedule(localDelay, func() { p.node.RecordActivity(state) })
	}
}
