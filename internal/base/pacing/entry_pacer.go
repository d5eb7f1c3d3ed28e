package pacing

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// A busy thread waits an interval divided by entryWindowDivisor for the other batches of that
	// interval. With a long interval those arrive over a longer time, so it proposes when the last
	// has arrived, and otherwise once per interval, or per maxEntryGap.
	entryWindowDivisor = 5
	maxEntryGap        = 16 * minInterval
)

// entryPacer makes the groups of a thread propose together, so that their entries share
// frames and a sync. The zero value is idle.
type entryPacer struct {
	pacer Pacer
	dueAt time.Duration

	// intervalStart is the shared time of the latest batches, and firstBatchAt the arrival of the first.
	intervalStart, firstBatchAt time.Duration
	// lastIntervals has the intervalStart of each node's last batch.
	lastIntervals []time.Duration
	// expectedCount is the highest senderCount of the recent intervals, and completedAt when this one reached it.
	senderCount, expectedCount int
	completedAt                time.Duration
}

// ObserveBatch takes a batch of Prepares that arrives at now. sharedTime is the sender's, as in Pacer.ScheduleBatch.
func (t *Thread) ObserveBatch(now time.Duration, from kv.NodeID, sharedTime time.Duration) {
	if !t.HasLongInterval() {
		return
	}
	p, start := &t.entryPacer, sharedTime.Truncate(t.GetInterval())
	if start > p.intervalStart {
		p.intervalStart, p.firstBatchAt, p.senderCount, p.expectedCount = start, now, 0, max(p.senderCount, p.expectedCount-1)
	}
	if int(from) >= len(p.lastIntervals) {
		p.lastIntervals = append(p.lastIntervals, make([]time.Duration, int(from)+1-len(p.lastIntervals))...)
	}
	if start != p.intervalStart || p.lastIntervals[from] == start {
		return
	}
	p.lastIntervals[from] = start
	if p.senderCount++; p.senderCount >= p.expectedCount {
		p.completedAt, p.dueAt = now, now
		p.pacer.countBatch(now, t.GetInterval())
	}
}

// HasAllBatches reports whether the last batch of an interval arrived at now. The scheduled entries are then due.
func (t *Thread) HasAllBatches(now time.Duration) bool { return t.entryPacer.completedAt == now }

// ScheduleEntry returns when to propose an entry whose first awaited command arrives at now.
func (t *Thread) ScheduleEntry(now time.Duration) time.Duration {
	p, interval := &t.entryPacer, t.GetInterval()
	switch {
	case now <= p.dueAt:
	case !p.pacer.countBatch(now, interval):
		p.dueAt = now
	case t.HasLongInterval():
		// The times keep their phase to the batches, whatever other commands arrive between those.
		gap := min(interval, maxEntryGap)
		earliest := max(now, p.dueAt+gap/2)
		p.dueAt = min(earliest+gap-(earliest-p.firstBatchAt+gap/2)%gap, now+interval)
	default:
		p.dueAt = now + interval/entryWindowDivisor
	}
	return p.dueAt
}
