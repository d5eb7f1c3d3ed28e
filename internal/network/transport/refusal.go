package transport

import (
	"errors"
	"io"
	"syscall"
)

// probeListener follows the end of a connection. It dials even if no frame needs that, so that the exit of the
// peer's process shows after one round trip, and not at the next heartbeat.
func (l *link) probeListener() {
	if l.lane == heartbeatLane {
		l.getOrCreateQueue()
	}
}

// reportRefusal takes the error of a failed dial. A proxy whose backend is down accepts the connection and then ends it.
func (l *link) reportRefusal(err error) {
	config := &l.peer.transport.config
	isRefusal := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
	if isRefusal && l.lane == heartbeatLane && config.OnDialRefused != nil {
		config.OnDialRefused(l.peer.id)
	}
}
