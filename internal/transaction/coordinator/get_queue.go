package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// A get of many busy keys costs about three times as much in a backlog: it waits for more locks, and reads its keys again at
// timestamps that newer versions hide. The admission window does not limit it, because it waits for locks. So a loop limits
// the keys of its started large gets outside transactions. The excess waits here, without a timestamp, rows or an admission slot.
//
// A get that waits for a lock or a slow group costs no CPU time, and should hold no slot. The nodes' standing delay tells the two apart:
// a get that has taken many times that delay waits for something else. So slots expire at once on idle nodes, and late on busy ones.

const (
	// The limit is the keys of minGetSlotCount full gets, and of one more for each roundTimePerGetSlot of a round of consensus.
	minGetSlotCount     = 32
	roundTimePerGetSlot = 500 * time.Microsecond
	// A slot expires after getSlotTimePerDelay times the highest standing delay, or after maxGetSlotTime. Each expiry admits a further
	// get, so a short time would admit more than busy leaseholders serve. A very busy one reports rarely, so the delay only halves per delayHalfLife.
	getSlotTimePerDelay = 40
	delayHalfLife       = 100 * time.Millisecond
	maxGetSlotTime      = 2 * time.Second
)

// getQueue limits the gets of more than limits.SmallReadKeyCount keys that do not use the bulk lane.
type getQueue struct {
	// started has the gets with a slot in the order of their starts, and keyCount is the sum of their keys.
	started  []*getSlot
	keyCount int
	waiting  []waitingRead
	// highestDelay is a node's standing delay, which halves at delayDecaysAt.
	highestDelay, delayDecaysAt time.Duration
}

type getSlot struct {
	reader    *reader
	keyCount  int
	startedAt time.Duration
}

// hasFreeGetSlot releases expired slots, but only as many as one further get needs.
func (c *Coordinator) hasFreeGetSlot() bool {
	q := &c.gets
	slotCount := minGetSlotCount + int(c.context.Liveness.GetUnqueuedRoundTime()/roundTimePerGetSlot)
	maxKeyCount, maxAge := slotCount*maxShareKeyCount, min(getSlotTimePerDelay*q.highestDelay, maxGetSlotTime)
	for q.keyCount >= maxKeyCount && c.context.Now-q.started[0].startedAt >= maxAge {
		q.started[0].reader.releaseGetSlot()
	}
	return q.keyCount < maxKeyCount
}

// admitGet calls start once the get has a slot or needs none, or fails the read.
func (r *reader) admitGet(keyCount int, start func()) {
	if r.isBackground || keyCount <= limits.SmallReadKeyCount || keyCount > maxShareKeyCount {
		start()
		return
	}
	q := &r.gets
	finishWait := func(hasSlot bool) {
		if !hasSlot {
			r.fail(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"node %d has more gets of over %d keys than the cluster can serve before their timeouts", r.context.NodeID, limits.SmallReadKeyCount))
			return
		}
		r.getSlot = &getSlot{reader: r, keyCount: keyCount, startedAt: r.context.Now}
		q.started, q.keyCount = append(q.started, r.getSlot), q.keyCount+keyCount
		start()
	}
	if len(q.waiting) == 0 && r.hasFreeGetSlot() {
		finishWait(true)
		return
	}
	r.context.Metrics.Count(metrics.GetQueued)
	r.waitInQueue(&q.waiting, finishWait)
}

// ObserveQueueDelay takes the standing delay of this node, at each tick, or of one that has responded to this loop.
// Unlike for admission, a single node counts in full, because a large get reads many groups.
func (c *Coordinator) ObserveQueueDelay(delay time.Duration) {
	if q, now := &c.gets, c.context.Now; delay >= q.highestDelay || now >= q.delayDecaysAt {
		q.highestDelay, q.delayDecaysAt = max(delay, q.highestDelay/2), now+delayHalfLife
	}
}

func (r *reader) releaseGetSlot() {
	if r.getSlot == nil {
		return
	}
	q := &r.gets
	if index := slices.Index(q.started, r.getSlot); index >= 0 {
		q.started, q.keyCount = slices.Delete(q.started, index, index+1), q.keyCount-r.getSlot.keyCount
	}
}

func (c *Coordinator) hasStartableGet() bool { return len(c.gets.waiting) > 0 && c.hasFreeGetSlot() }

func (c *Coordinator) startWaitingGets() {
	for q := &c.gets; c.hasStartableGet(); {
		next := q.waiting[0]
		q.waiting[0], q.waiting = waitingRead{}, q.waiting[1:]
		next.done(true)
	}
}
