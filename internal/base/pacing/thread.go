package pacing

import "time"

const (
	// minSharedInterval is the batch interval from which frames limit the cluster's throughput.
	minSharedInterval = 16 * minInterval
	// minPiggybackInterval is reached only near saturation.
	minPiggybackInterval = 2 * minSharedInterval

	mergeInterval = 250 * time.Millisecond
	// Event loops merge below mergeBusyPercent of one thread, and split above splitBusyPercent.
	// The time leaves out the reading of sockets.
	mergeBusyPercent = 55
	splitBusyPercent = 80
)

// Thread is the state that the event loops on one goroutine share.
type Thread struct {
	Controller
	entryPacer entryPacer
}

// GetLinkGap returns the longest pause between the frames of a busy link, and the longest
// that a message waits there for a frame that is sent anyway.
func (t *Thread) GetLinkGap() time.Duration { return max(minLinkGap, 2*t.GetInterval()) }

// GetFollowerWait returns how long a leader waits for the slower follower's direct acknowledgement
// of a committed entry, before it spends frames on its own.
func (t *Thread) GetFollowerWait() time.Duration { return max(2*minInterval, t.GetInterval()/2) }

// ScheduleStrayFrame returns when to send a message that no Pacer has delayed, on a link whose
// last frame left at sentAt. With a long interval, it waits for that link's next batch.
func (t *Thread) ScheduleStrayFrame(sentAt time.Duration) time.Duration {
	if interval := t.GetInterval(); interval >= minSharedInterval {
		return getNextBatchDeadline(sentAt, interval)
	}
	return 0
}

// ScheduleResult returns when to send the result of a peer's batch, on a link whose last batch left at
// batchSentAt. With a very long interval it waits for the next one, so that a link between two
// coordinators carries one packet per interval in each direction, and no separate TCP acknowledgement.
func (t *Thread) ScheduleResult(now, batchSentAt time.Duration) time.Duration {
	interval := t.GetInterval()
	if deadline := getNextBatchDeadline(batchSentAt, interval); interval >= minPiggybackInterval && batchSentAt != 0 && now < deadline {
		return deadline
	}
	return 0
}

func getNextBatchDeadline(sentAt, interval time.Duration) time.Duration {
	return sentAt + interval + interval/8
}

// MergePolicy decides whether a node's event loops share one thread. Each thread sends its
// own frames, so with a long interval a second one costs the cluster more than it saves the node.
type MergePolicy struct{ decidedAt time.Duration }

// IsDue reports whether to call DecideMerge.
func (p *MergePolicy) IsDue(now time.Duration) bool { return now-p.decidedAt >= mergeInterval }

// DecideMerge takes the time for which the loops have worked since the previous call.
func (p *MergePolicy) DecideMerge(now, busyTime time.Duration, hasLongInterval, wasMerged bool) (isMerged bool) {
	busyPercent := 100 * busyTime / (now - p.decidedAt)
	if p.decidedAt = now; wasMerged {
		return busyPercent < splitBusyPercent
	}
	return hasLongInterval && busyPercent < mergeBusyPercent
}
