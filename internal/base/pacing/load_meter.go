package pacing

import (
	"cmp"
	"time"
)

const (
	measurementInterval = 50 * time.Millisecond
	// The interval doubles with each busyPercentPerDoubling of the time that the loop works, up to maxLoadInterval.
	busyPercentPerDoubling = 20
	maxLoadInterval        = 4 * minInterval
	// From selfPacedRunGap between a loop's runs, a delayed batch would wait for another whole run.
	selfPacedRunGap = 2 * minInterval
	// The fan-out interval doubles while a thread sends more than maxFramesPerSecond, and halves
	// below minFramesPerSecond. The frames of a cluster grow with the square of a thread's peers,
	// and so does the limit of that interval: 4 ms for 20 peers. It is at least the queueing
	// of the thread's rounds of consensus, beside which it adds little.
	maxFramesPerSecond     = 6000
	minFramesPerSecond     = 2500
	intervalPerSquaredPeer = 10500 * time.Nanosecond
	// On a node that needs several threads, is short of CPU and has minShortageQueueing, a frame counts
	// shortageFrameFactor times, and the limit is shortageQueueingFactor times the queueing (journal/cpu-shortage.md).
	minShortageQueueing    = 2 * time.Millisecond
	shortageFrameFactor    = 3
	shortageQueueingFactor = 4
)

// LoadMeter derives the batch interval from the load and the fan-out of an event loop and
// of its peers. A frame costs far more than a request in it, so a busy cluster responds
// sooner if it sends fewer.
type LoadMeter struct {
	// FixedInterval replaces the derived interval unless it is zero.
	FixedInterval time.Duration
	// HasOtherLoops is set while other threads of the node send to the same peers.
	HasOtherLoops bool

	interval, fanOutInterval time.Duration
	hasHighFanOut            bool
	measurement
	roundMeter
	cpuMeter
	saturationMeter
}

type measurement struct {
	startedAt, busyTime, peerInterval time.Duration
	runCount, frameCount, peerCount   int
}

// ObserveFrame counts a frame to a peer whose previous frame left at previousAt.
func (m *LoadMeter) ObserveFrame(previousAt time.Duration) {
	if m.frameCount++; previousAt <= m.startedAt {
		m.peerCount++
	}
}

// ObservePeerInterval takes a peer's GetFanOutInterval. A leaseholder with many
// coordinators thereby slows each of them.
func (m *LoadMeter) ObservePeerInterval(interval time.Duration) {
	m.peerInterval = max(m.peerInterval, interval)
}

// ObserveRun takes the start and end of one batch of events.
func (m *LoadMeter) ObserveRun(startedAt, finishedAt time.Duration) {
	m.busyTime += finishedAt - startedAt
	m.runCount++
	elapsed := finishedAt - m.startedAt
	if elapsed < measurementInterval {
		return
	}
	var loadInterval time.Duration
	if elapsed/time.Duration(m.runCount) < selfPacedRunGap {
		loadInterval = min(minInterval<<(100*m.busyTime/elapsed/busyPercentPerDoubling), maxLoadInterval)
	}
	m.finishMeasurement(finishedAt)
	m.updateShortage()
	m.updateSaturationInterval(finishedAt)
	m.updateFanOutInterval(elapsed)
	m.interval = max(loadInterval, m.fanOutInterval, roundInterval(m.peerInterval))
	m.hasHighFanOut = max(m.fanOutInterval, m.peerInterval) > maxLoadInterval
	m.measurement = measurement{startedAt: finishedAt}
}

func (m *LoadMeter) updateFanOutInterval(elapsed time.Duration) {
	limit := min(time.Duration(m.peerCount*m.peerCount)*intervalPerSquaredPeer, maxInterval/2)
	if m.HasOtherLoops && limit >= 2*minSharedInterval {
		limit *= 2
	}
	framesPerSecond := float64(m.frameCount) / elapsed.Seconds()
	if m.HasOtherLoops {
		framesPerSecond *= 2
		if m.isShortOfCPU && m.queueing >= minShortageQueueing {
			framesPerSecond *= shortageFrameFactor
			limit = max(limit, min(shortageQueueingFactor*m.queueing, maxInterval/2))
		}
	}
	if framesPerSecond > maxFramesPerSecond {
		m.fanOutInterval = max(2*m.fanOutInterval, minInterval)
	} else if framesPerSecond < minFramesPerSecond {
		m.fanOutInterval /= 2
	}
	m.fanOutInterval = roundInterval(max(min(m.fanOutInterval, max(limit, m.queueing)), m.saturationInterval))
}

// roundInterval returns the highest valid interval at or below limit, or zero.
func roundInterval(limit time.Duration) time.Duration {
	for interval := maxInterval; interval >= minInterval; interval /= 2 {
		if interval <= limit {
			return interval
		}
	}
	return 0
}

// GetInterval returns zero while the loop runs so rarely that it needs no pacing.
func (m *LoadMeter) GetInterval() time.Duration { return cmp.Or(m.FixedInterval, m.interval) }

// GetFanOutInterval leaves out the peers' intervals, which could otherwise sustain each other.
func (m *LoadMeter) GetFanOutInterval() time.Duration { return m.fanOutInterval }

// HasHighFanOut reports whether the fan-out, and not the load, determines the interval.
func (m *LoadMeter) HasHighFanOut() bool { return m.hasHighFanOut }
