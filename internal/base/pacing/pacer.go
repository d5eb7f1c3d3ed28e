package pacing

import (
	"time"
)

const (
	// A sender is busy while its batches are less than minIdleGap, or two intervals, apart
	// on average. It may send burstCount batches ahead of that rate.
	minIdleGap = 4 * time.Millisecond
	burstCount = 8
)

// Pacer decides when a sender's next batch leaves. An idle sender sends at once. A busy one
// sends at the multiples of an interval, at the same instants as all other senders, so that
// their requests share the receiver's entry and sync. The zero value is idle.
type Pacer struct {
	// idleAt is when the earlier batches no longer count, on the monotonic clock.
	idleAt time.Duration
}

// ScheduleBatch returns when to send a batch whose first item arrives at now. sharedTime
// is that instant on a clock that the senders roughly agree on; it affects only speed.
func (p *Pacer) ScheduleBatch(now, sharedTime, interval time.Duration) time.Duration {
	if !p.countBatch(now, interval) || interval == 0 {
		return now
	}
	return now + interval - sharedTime.Abs()%interval
}

func (p *Pacer) countBatch(now, interval time.Duration) (isBusy bool) {
	idleGap := max(minIdleGap, 2*interval)
	isBusy = p.idleAt-now > burstCount*idleGap
	p.idleAt = min(max(p.idleAt, now)+idleGap, now+2*burstCount*idleGap)
	return isBusy
}
