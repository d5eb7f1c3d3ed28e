package pacing

import (
	"cmp"
	"math"
	"time"
)

const (
	// roundEpoch is half of the time for which the fastest round is remembered.
	roundEpoch = 5 * time.Second
	// Each measurement has a weight of 1/queueingSmoothing and counts as at most maxQueueing,
	// so that a stall of the disk or a failover changes the result little.
	queueingSmoothing = 16
	maxQueueing       = 12 * time.Millisecond
)

// roundMeter measures by how much the rounds of consensus exceed the fastest one. That time
// is spent in queues, which on a network that is limited by packets shrink with the frames.
type roundMeter struct {
	queueing time.Duration

	epochStartedAt, fastest, previousFastest time.Duration
	// totalTime and count cover the current measurement.
	totalTime time.Duration
	count     int
}

// ObserveRound takes the time from the proposal of an entry to its application.
func (m *roundMeter) ObserveRound(duration time.Duration) {
	m.totalTime, m.count = m.totalTime+duration, m.count+1
	m.fastest = min(cmp.Or(m.fastest, duration), duration)
}

func (m *roundMeter) finishMeasurement(now time.Duration) {
	var queueing time.Duration
	if m.count > 0 {
		queueing = m.totalTime/time.Duration(m.count) - min(m.fastest, cmp.Or(m.previousFastest, math.MaxInt64))
	}
	m.queueing += (min(queueing, maxQueueing) - m.queueing) / queueingSmoothing
	if m.totalTime, m.count = 0, 0; now-m.epochStartedAt >= roundEpoch {
		m.epochStartedAt, m.previousFastest, m.fastest = now, m.fastest, 0
	}
}
