package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
)

// A get of many busy keys costs about three times as much in a backlog: it waits for more locks, and reads its keys again at
// timestamps that newer versions hide. The admission window does not limit it, because it waits for locks. So a loop limits
// the keys of its started large gets outside transactions. The excess waits here, without a timestamp, rows or an admission slot.

const (
	// In a backlog, the limit is the keys of minGetSlotCount full gets, and of one more for each roundTimePerGetSlot
	// of a round of consensus. Otherwise it is idleGetSlotFactor times that.
	minGetSlotCount     = 32
	roundTimePerGetSlot = 500 * time.Microsecond
	idleGetSlotFactor   = 4
	// A get is slow after pacing.WatchDelay and slowGetRoundCount rounds of consensus.
	slowGetRoundCount = 4
	// A backlog lasts until backlogMemory after the nodes were saturated or a slow get succeeded. Outside one, a slow get waits for a
	// stalled lock or an unavailable group, and loses its slot. Within one, it keeps the slot for maxGetSlotTime: each
	// expiry admits a further get, so a short time would admit more than the leaseholders serve.
	backlogMemory  = 500 * time.Millisecond
	maxGetSlotTime = 2 * time.Second
)

// getQueue limits the gets of more than limits.SmallReadKeyCount keys that do not use the bulk lane.
type getQueue struct {
	// started has the gets with a slot in the order of their starts, and keyCount is the sum of their keys.
	started  []*getSlot
	keyCount int
	waiting  []waitingRead
	// backlogEndsAt is in the past outside a backlog.
	backlogEndsAt time.Duration
}

type getSlot struct {
	reader    *reader
	keyCount  int
	startedAt time.Duration
}

func (c *Coordinator) hasFreeGetSlot() bool {
	slotCount := minGetSlotCount + int(c.context.Liveness.GetUnqueuedRoundTime()/roundTimePerGetSlot)
	if c.context.Now >= c.gets.backlogEndsAt {
		slotCount *= idleGetSlotFactor
	}
	return c.gets.keyCount < slotCount*maxShareKeyCount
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

func (c *Coordinator) getSlowGetTime() time.Duration {
	return pacing.WatchDelay + slowGetRoundCount*c.context.Liveness.GetUnqueuedRoundTime()
}

// RecordBacklog lets slow gets keep their slots. The node calls it while admission finds the cluster saturated.
func (c *Coordinator) RecordBacklog() { c.gets.backlogEndsAt = c.context.Now + backlogMemory }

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

// tickGetQueue frees slots only for waiting gets.
func (c *Coordinator) tickGetQueue() {
	q, now, maxAge := &c.gets, c.context.Now, c.getSlowGetTime()
	if now < q.backlogEndsAt {
		maxAge = maxGetSlotTime
	}
	c.expireWaitingReads(&q.waiting)
	for len(q.waiting) > 0 && len(q.started) > 0 && now-q.started[0].startedAt >= maxAge {
		q.started[0].reader.releaseGetSlot()
	}
}
