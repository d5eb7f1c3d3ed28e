package pacing

import "time"

const (
	mergeInterval = 250 * time.Millisecond
	// Event loops merge below mergeBusyPercent of one thread, and split above splitBusyPercent.
	// The time leaves out the reading of sockets.
	mergeBusyPercent = 55
	splitBusyPercent = 80
)

// Thread is the state that the event loops on one goroutine share.
type Thread struct {
	LoadMeter
	entryPacer entryPacer
}

// ScheduleEntry returns when to propose an entry whose first awaited command arrives at now.
func (t *Thread) ScheduleEntry(now time.Duration) time.Duration {
	return t.entryPacer.scheduleEntry(now, t.GetInterval())
}

// GetLinkGap returns the longest pause between the frames of a busy link, and the longest
// that a message waits there for a frame that is sent anyway.
func (t *Thread) GetLinkGap() time.Duration { return max(minLinkGap, 2*t.GetInterval()) }

// MergePolicy decides whether a node's event loops share one thread. Each thread sends its
// own frames, so with a high fan-out a second one costs the network more than it saves the node.
type MergePolicy struct{ decidedAt time.Duration }

// IsDue reports whether to call DecideMerge.
func (p *MergePolicy) IsDue(now time.Duration) bool { return now-p.decidedAt >= mergeInterval }

// DecideMerge takes the time for which the loops have worked since the previous call.
func (p *MergePolicy) DecideMerge(now, busyTime time.Duration, hasHighFanOut, wasMerged bool) (isMerged bool) {
	busyPercent := 100 * busyTime / (now - p.decidedAt)
	if p.decidedAt = now; wasMerged {
		return busyPercent < splitBusyPercent
	}
	return hasHighFanOut && busyPercent < mergeBusyPercent && !DisablesMerge
}
