package history

import (
	"cmp"
	"slices"
	"time"
)

// timeline runs actions in real-time order.
type timeline []timelineEntry

type timelineEntry struct {
	time time.Duration
	// Entries with equal times run in order of phase.
	phase  phase
	action func()
}

// phase orders the events of one instant so that they count as concurrent.
type phase uint8

const (
	phaseInvocation phase = iota
	phaseCompletion
)

func (t *timeline) addAction(at time.Duration, phase phase, action func()) {
	*t = append(*t, timelineEntry{at, phase, action})
}

func (t timeline) runActions() {
	slices.SortFunc(t, func(a, b timelineEntry) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.phase, b.phase))
	})
	for _, entry := range t {
		entry.action()
	}
}
