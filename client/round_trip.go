package client

import (
	"sync/atomic"
	"time"
)

// roundTripMeter measures the round-trip time to a node without the node's work on requests.
type roundTripMeter struct {
	estimate atomic.Int64
	// The connection's mutex guards the remaining fields.
	pingSentAt     time.Time
	previousSample time.Duration
	// minimum is the fastest response, or ping before the first request. A later ping's sample may be too low.
	minimum time.Duration
}

func (m *roundTripMeter) getEstimate() time.Duration { return time.Duration(m.estimate.Load()) }

// addSample uses the lower of the last two samples, so that one stall rejects no commit.
func (m *roundTripMeter) addSample(sample time.Duration) {
	m.estimate.Store(int64(min(sample, m.previousSample)))
	m.previousSample = sample
}

// observeFrame takes any frame for the response to a ping, which can only lower the sample.
// Before the first request, no response or heartbeat can do that to two consecutive samples.
func (m *roundTripMeter) observeFrame(hasSentRequest bool) {
	if !m.pingSentAt.IsZero() {
		sample := time.Since(m.pingSentAt)
		if !hasSentRequest {
			m.minimum = min(m.minimum, max(sample, m.previousSample))
		}
		m.addSample(sample)
		m.pingSentAt = time.Time{}
	}
}

// observeLatency takes an upper bound. A busy connection has no other samples.
func (m *roundTripMeter) observeLatency(latency time.Duration) {
	if m.minimum = min(m.minimum, latency); latency < m.getEstimate() {
		m.estimate.Store(int64(latency))
	}
}

func (c *connection) getMinRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.roundTripMeter.minimum
}
