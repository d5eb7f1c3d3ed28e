package liveness

import (
	"cmp"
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

// minimumEpoch is half of the time that a movingMinimum covers.
const minimumEpoch = 5 * time.Second

// movingMinimum is the least nonzero sample of the last two epochs.
type movingMinimum struct{ epochStart, current, previous time.Duration }

func (m *movingMinimum) addSample(now, sample time.Duration) (minimum time.Duration) {
	if now-m.epochStart >= 2*minimumEpoch {
		m.current = 0 // Its samples precede the last epoch.
	}
	if now-m.epochStart >= minimumEpoch {
		m.epochStart, m.previous, m.current = now, m.current, 0
	}
	m.current = min(cmp.Or(m.current, sample), sample)
	return min(m.current, cmp.Or(m.previous, m.current))
}

// movingMaximum is the greatest sample of the last two epochs.
type movingMaximum struct{ negated movingMinimum }

func (m *movingMaximum) addSample(now, sample time.Duration) (maximum time.Duration) {
	return -m.negated.addSample(now, -sample)
}

// GetRoundTime estimates how long a replicated command takes from this node through a
// leaseholder in the most distant zone. It needs no traffic. Any goroutine may call it.
func (t *Tracker) GetRoundTime() time.Duration { return time.Duration(t.lag.roundTime.Load()) }

// GetCommandTime is GetRoundTime without its surplus on slow disks, and syncTime is the part that their syncs
// take. A leader and its followers sync a command at the same time, whereas their loops handle it in turn.
func (t *Tracker) GetCommandTime() (total, syncTime time.Duration) {
	return time.Duration(t.lag.commandTime.Load()), time.Duration(t.lag.commandSyncTime.Load())
}

// GetNearestRoundTime is GetRoundTime for a leaseholder in the nearest other zone, so one slow link does not raise it.
func (t *Tracker) GetNearestRoundTime() time.Duration {
	return time.Duration(t.lag.nearestRoundTime.Load())
}

// GetUnqueuedRoundTime is GetRoundTime without the queueing in sockets, which would
// raise the least window of admission and so sustain itself.
func (t *Tracker) GetUnqueuedRoundTime() time.Duration {
	return time.Duration(t.lag.unqueuedRoundTime.Load())
}

// ObserveCompletedLag takes a lag sample none of whose probes is pending, and updates GetRoundTime.
// A slow node gives up its leases, so neither its lag nor its link counts.
func (t *Tracker) ObserveCompletedLag(now, localLag time.Duration) {
	t.lag.typicalLag.addSample(localLag)
	var roundTrip, nearestRoundTrip time.Duration
	for _, link := range t.lag.links {
		if now-link.measuredAt < lagReportLifetime && !t.IsSlow(link.peer) {
			roundTrip, nearestRoundTrip = max(roundTrip, link.Duration), min(cmp.Or(nearestRoundTrip, link.Duration), link.Duration)
		}
	}
	if roundTrip > 0 {
		// A leaseholder is within leaseDuration of a follower, which relays around a slower link.
		t.lag.typicalRoundTrip.addSample(min(roundTrip, nearestRoundTrip+leaseDuration))
		t.lag.typicalNearestRoundTrip.addSample(nearestRoundTrip)
	}
	lags, syncs := []time.Duration{t.lag.typicalLag.median}, []time.Duration{t.lag.typicalSync.median}
	for _, report := range t.listLagReports(false) {
		if !report.IsSlow {
			lags, syncs = append(lags, report.TypicalLag), append(syncs, report.TypicalSyncDuration)
		}
	}
	// The command travels to the leaseholder and on to a follower, and at each may wait for
	// the sync in progress and then for its own.
	typicalLag := computeMedian(lags, 0)
	totalLag := 4 * typicalLag
	// A median covers only two or three syncs of a slow or idle disk, and may be a third of what the
	// next ones take. The limit lets the estimate fall as soon as a stall has ended.
	peakLag := min(t.lag.greatestRoundLag.addSample(now, max(totalLag, 2*localLag)), 3*totalLag)
	t.lag.roundTime.Store(int64(2*t.lag.typicalRoundTrip.median + peakLag))
	t.lag.nearestRoundTime.Store(int64(2*t.lag.typicalNearestRoundTrip.median + peakLag))
	t.lag.unqueuedRoundTime.Store(int64(2*t.lag.leastRoundTrip.addSample(now, t.lag.typicalRoundTrip.median) + totalLag))
	peakSync := t.lag.greatestSync.addSample(now, computeMedian(syncs, 0))
	// That is the sync in progress and the command's own. loopTime has the margin.
	syncTime := min(2*peakSync, peakLag)
	loopTime := heartbeatInterval + 3*4*max(typicalLag-2*peakSync, 0)
	t.lag.commandSyncTime.Store(int64(syncTime))
	t.lag.commandTime.Store(int64(2*t.lag.typicalRoundTrip.median + min(syncTime+loopTime, peakLag)))
}
