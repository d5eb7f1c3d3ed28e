package liveness

import (
	"slices"
	"time"
)

// medianWindowLength covers about half a second, so that a single stall changes no median.
const medianWindowLength = 9

// movingMedian is the median of the latest medianWindowLength samples.
type movingMedian struct {
	samples []time.Duration
	median  time.Duration
}

func (m *movingMedian) addSample(sample time.Duration) {
	if len(m.samples) == medianWindowLength {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, sample)
	m.median = computeMedian(slices.Clone(m.samples), 0)
}

// GetRoundTime estimates how long a replicated command takes from this node through a
// leaseholder in the most distant zone. It needs no traffic. Any goroutine may call it.
func (t *Tracker) GetRoundTime() time.Duration { return time.Duration(t.lag.roundTime.Load()) }

// ObserveCompletedLag takes a lag sample none of whose probes is pending, and updates GetRoundTime.
// A slow node gives up its leases, so neither its lag nor its link counts.
func (t *Tracker) ObserveCompletedLag(now, localLag time.Duration) {
	t.lag.typicalLag.addSample(localLag)
	var roundTrip time.Duration
	for _, link := range t.lag.links {
		if now-link.measuredAt < lagReportLifetime && !t.IsSlow(link.peer) {
			roundTrip = max(roundTrip, link.Duration)
		}
	}
	if roundTrip > 0 {
		t.lag.typicalRoundTrip.addSample(roundTrip)
	}
	lags := []time.Duration{t.lag.typicalLag.median}
	for _, report := range t.listLagReports(false) {
		if !report.IsSlow {
			lags = append(lags, report.TypicalLag)
		}
	}
	// The command travels to the leaseholder and on to a follower, and at each may wait for
	// the sync in progress and then for its own.
	t.lag.roundTime.Store(int64(2*t.lag.typicalRoundTrip.median + 4*computeMedian(lags, 0)))
}
