package client

import "time"

// heartbeatInterval is half of the longest pause between two frames while a transaction may be open.
const heartbeatInterval = 100 * time.Millisecond

// extendHeartbeats keeps the promise of BeginTransaction.sends_heartbeats until deadline.
func (c *connection) extendHeartbeats(deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heartbeatDeadline.IsZero() {
		go c.sendHeartbeats()
	}
	if deadline.After(c.heartbeatDeadline) {
		c.heartbeatDeadline = deadline
	}
}

// sendHeartbeats pings after each interval without a request.
func (c *connection) sendHeartbeats() {
	for isDue := true; isDue; {
		previousRequestID := c.lastRequestID.Load()
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(heartbeatInterval):
		}
		if c.lastRequestID.Load() == previousRequestID {
			c.requestPing()
		}
		c.mutex.Lock()
		if isDue = time.Now().Before(c.heartbeatDeadline); !isDue {
			c.heartbeatDeadline = time.Time{}
		}
		c.mutex.Unlock()
	}
}
