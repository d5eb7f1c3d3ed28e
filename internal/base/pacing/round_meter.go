package pacing

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// roundEpoch is half of the time for which the fastest round is remembered.
	roundEpoch = 5 * time.Second
	// idleRoundGap without a round shows that no entry is queued, or that the group has stalled.
	idleRoundGap = 4 * measurementInterval
)

// roundMeter measures by how much the rounds of consensus exceed the fastest one. That time
// is spent in queues, which on a network that is limited by packets shrink with the frames.
type roundMeter struct {
	// samples are the latest measurements with a round, the last of which ended at sampledAt. Both are zero after idleRoundGap.
	samples   [3]time.Duration
	sampledAt time.Duration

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
	if m.count > 0 {
		queueing := m.totalTime/time.Duration(m.count) - min(m.fastest, cmp.Or(m.previousFastest, math.MaxInt64))
		m.samples, m.sampledAt = [...]time.Duration{m.samples[1], m.samples[2], queueing}, now
	} else if now-m.sampledAt >= idleRoundGap {
		m.samples, m.sampledAt = [3]time.Duration{}, 0
	}
	if m.totalTime, m.count = 0, 0; now-m.epochStartedAt >= roundEpoch {
		m.epochStartedAt, m.previousFastest, m.fastest = now, m.fastest, 0
	}
}

// GetStandingQueueing returns the queueing that has lasted for three measurements, which a single
// stall does not. It covers the network, the followers' loops and logs, and the backlog of apply.
func (m *roundMeter) GetStandingQueueing() time.Duration { return slices.Min(m.samples[:]) }
