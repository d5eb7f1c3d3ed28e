package client

// livenessProbe tells a silent node from a slow upload, which delays the pings on its own connection.
// It pings on a new connection, at most once per Config.SilenceTimeout of silence. The zero value is ready.
type livenessProbe struct {
	// connection is nil before the first tick. Its ctx ends when the ping has a response or an error.
	connection        *connection
	receivedByteCount int64
	quietTickCount    int
}

// observeTick takes each tick at which suspected may be behind an upload.
func (p *livenessProbe) observeTick(suspected *connection, pool *pool) {
	if p.connection == nil || (p.connection.ctx.Err() != nil && p.quietTickCount >= silenceTickCount) {
		p.sendPing(suspected, pool)
	} else if byteCount := p.connection.receivedByteCount.Load(); byteCount > p.receivedByteCount {
		p.receivedByteCount, p.quietTickCount = byteCount, 0
	} else {
		p.quietTickCount++
	}
}

func (p *livenessProbe) sendPing(suspected *connection, pool *pool) {
	c, err := newConnection(suspected.ctx, pool.config, suspected.node)
	if *p = (livenessProbe{connection: c}); err == nil {
		pool.goroutines.Go(func() {
			c.cancel(c.fetchRejection(c.ctx))
			c.channel.Close()
		})
	}
}

// isNodeSilent gives the ping as long as silenceDetector does. A rejected connection is no silence.
func (p *livenessProbe) isNodeSilent() bool {
	return p.connection != nil && p.connection.ctx.Err() == nil && p.quietTickCount >= silenceTickCount-pingTickCount
}

func (p *livenessProbe) closeConnection() {
	if p.connection != nil {
		p.connection.cancel(nil)
		p.connection = nil
	}
}
