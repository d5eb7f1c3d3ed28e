package coordinator

import (
	"cmp"
	"math"
	"time"
)

const (
	conflictInterval = 25 * time.Millisecond
	// minConflictsPerSecond is more than a few contended keys cause, whose queues limit themselves.
	minConflictsPerSecond = 640
	minOpenCount          = 32
)

// conflictLimit bounds the open interactive transactions while most of them conflict. More of them would
// only abort each other, and their retries would take the cluster's time. Batches are not limited.
type conflictLimit struct {
	openCount int
	// maxOpenCount is zero without a limit.
	maxOpenCount int
	// These counts cover the time since intervalStart.
	intervalStart              time.Duration
	conflictCount, commitCount int
}

// isReached applies to first attempts. A retry locks its contended keys, and always starts.
func (l *conflictLimit) isReached(now time.Duration) bool {
	if elapsed := now - l.intervalStart; elapsed >= conflictInterval {
		switch {
		case l.conflictCount > l.commitCount && float64(l.conflictCount) >= minConflictsPerSecond*elapsed.Seconds():
			l.maxOpenCount = max(min(cmp.Or(l.maxOpenCount, math.MaxInt), l.openCount)*3/4, minOpenCount)
		case l.maxOpenCount > 4*max(l.openCount, minOpenCount) || (l.conflictCount == 0 && elapsed > 4*conflictInterval):
			l.maxOpenCount = 0
		case l.maxOpenCount > 0:
			l.maxOpenCount += l.maxOpenCount/16 + 1
		}
		l.intervalStart, l.conflictCount, l.commitCount = now, 0, 0
	}
	return l.maxOpenCount > 0 && l.openCount >= l.maxOpenCount
}
