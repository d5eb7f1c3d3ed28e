package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// TargetDelay is the standing delay at which the window holds the bottleneck. Shorter
	// batches send more frames, and longer ones miss the CPU's caches.
	TargetDelay = 6 * time.Millisecond
	// delayInterval is the least time that one sample covers.
	delayInterval = 20 * time.Millisecond
	// diskEpoch is half of the time for which a LogDelayMeter remembers the disk's best writes.
	diskEpoch = 5 * time.Second
	// The duration of a write of up to freeWriteBytes is the disk's latency, which other users of it may raise.
	freeWriteBytes = 1 << 20
	// At the peak, batching intervals and the network make rounds queue for tens of milliseconds.
	normalRoundQueueing = 100 * time.Millisecond
	// fullBacklogDelay is the delay that stands for a store whose commits are about to block.
	fullBacklogDelay = 2 * outlierFactor * TargetDelay
)

// DelayMeter measures how long new work waits for a server that works in batches. The zero value is ready.
type DelayMeter struct {
	intervalStart time.Duration
	// weightedSum adds each batch's queueing times its duration, which is the chance to meet it.
	weightedSum float64
	// A stall and the batch that follows it spoil two samples, so the delay is the least of three.
	samples [3]time.Duration
	delay   time.Duration
}

// ObserveBatch takes a batch that ended at now.
func (m *DelayMeter) ObserveBatch(now, duration time.Duration) {
	m.addQueueing(now, duration, duration)
}

func (m *DelayMeter) addQueueing(now, duration, queueing time.Duration) {
	m.weightedSum += float64(duration) * float64(queueing)
	if elapsed := now - m.intervalStart; elapsed >= delayInterval {
		m.samples = [...]time.Duration{m.samples[1], m.samples[2], time.Duration(m.weightedSum / float64(elapsed))}
		m.intervalStart, m.weightedSum, m.delay = now, 0, slices.Min(m.samples[:])
	}
}

// GetDelay returns the standing delay.
func (m *DelayMeter) GetDelay() time.Duration { return m.delay }

// LogDelayMeter counts only the part of a write's duration that its size can explain. A disk with
// slow syncs has no queue, and writes more per second the more it gets. The zero value is ready.
type LogDelayMeter struct {
	DelayMeter
	epochStart        time.Duration
	current, previous bestWrites
}

// bestWrites has the highest rates of one epoch, per nanosecond.
type bestWrites struct{ byteRate, writeRate float64 }

// ObserveWrite takes a write and sync that ended at now.
func (m *LogDelayMeter) ObserveWrite(now, duration time.Duration, byteCount int) {
	if now-m.epochStart >= diskEpoch {
		m.epochStart, m.previous, m.current = now, m.current, bestWrites{}
	}
	elapsed := float64(max(duration, 1))
	m.current = bestWrites{max(m.current.byteRate, float64(max(byteCount, 1))/elapsed), max(m.current.writeRate, 1/elapsed)}
	transferTime := float64(max(byteCount-freeWriteBytes, 0)) / max(m.current.byteRate, m.previous.byteRate)
	excessTime := elapsed - 1/max(m.current.writeRate, m.previous.writeRate)
	m.addQueueing(now, duration, time.Duration(math.Round(min(transferTime, excessTime))))
}

// ConvertStoreBacklog returns the delay for a result of mvcc.Store.GetBacklog.
func ConvertStoreBacklog(backlog float64) time.Duration {
	return time.Duration(backlog * float64(fullBacklogDelay))
}

// ConvertRoundQueueing returns the delay for the standing queueing of a leaseholder's rounds. A loop
// bounds its batches, so a backlog in its sockets, its followers or its apply shows only there.
func ConvertRoundQueueing(queueing time.Duration) time.Duration {
	return max(queueing-normalRoundQueueing, 0) / 2
}
