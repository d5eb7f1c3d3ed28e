package coordinator

import (
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
)

// A get of many busy keys costs about three times as much in a backlog: it waits for more locks, and reads its keys again at
// timestamps that newer versions hide. The admission window does not limit it, because it waits for locks. So a loop limits
// the keys of its started large gets outside transactions. The excess waits here, without a timestamp, rows or an admission slot.
//
// A get without a slow group passes the waiting gets of slow groups, and does not count their slots. Other gets count all slots.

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
	// A group is slow while a get with a slot has waited getSlowGetTime for its response, and for slowGroupMemoryFactor
	// times that afterwards, in which the next gets can become slow.
	slowGroupMemoryFactor = 2
)

// getQueue limits the gets of more than limits.SmallReadKeyCount keys that do not use the bulk lane.
type getQueue struct {
	// started has the gets with a slot in the order of their starts, and keyCount is the sum of their keys.
	started  []*getSlot
	keyCount int
	// slowKeyCount is the part of keyCount in gets of slow groups.
	slowKeyCount int
	// A get of a slow group moves from the front of waiting to the end of slowWaiting.
	waiting, slowWaiting []waitingRead
	// slowGroups has the expiry time of each entry.
	slowGroups map[kv.GroupID]time.Duration
	// backlogEndsAt is in the past outside a backlog.
	backlogEndsAt time.Duration
}

type getSlot struct {
	reader *reader
	keys   [][]byte
	// groups is nil until hasSlowGroup needs it.
	groups []kv.GroupID
	// read is nil until the start.
	read      *keyRead
	startedAt time.Duration
	// isSlow is set while the get counts in slowKeyCount.
	isSlow bool
}

func (c *Coordinator) hasSlowGroup(slot *getSlot) bool {
	if len(c.gets.slowGroups) == 0 {
		return false
	}
	if slot.groups == nil {
		c.groupIndexes.reset()
		for _, key := range slot.keys {
			group := c.context.Directory.FindGroup(key)
			if _, isNew := c.groupIndexes.getOrCreateIndex(int(group)); isNew {
				slot.groups = append(slot.groups, group)
			}
		}
	}
	return slices.ContainsFunc(slot.groups, func(group kv.GroupID) bool { return c.gets.slowGroups[group] != 0 })
}

// classifyStartedGet requires that slowKeyCount does not include slot.
func (c *Coordinator) classifyStartedGet(slot *getSlot) {
	slot.isSlow = c.hasSlowGroup(slot)
	if slot.isSlow {
		c.gets.slowKeyCount += len(slot.keys)
	}
}

func (c *Coordinator) hasFreeGetSlot(hasSlowGroup bool) bool {
	slotCount := minGetSlotCount + int(c.context.Liveness.GetUnqueuedRoundTime()/roundTimePerGetSlot)
	if c.context.Now >= c.gets.backlogEndsAt {
		slotCount *= idleGetSlotFactor
	}
	keyCount := c.gets.keyCount
	if !hasSlowGroup {
		keyCount -= c.gets.slowKeyCount
	}
	return keyCount < slotCount*maxShareKeyCount
}

// admitGet calls start once the get has a slot or needs none, or fails the read.
func (r *reader) admitGet(keys [][]byte, start func()) {
	if r.isBackground || len(keys) <= limits.SmallReadKeyCount || len(keys) > maxShareKeyCount {
		start()
		return
	}
	q := &r.gets
	r.getSlot = &getSlot{reader: r, keys: keys}
	finishWait := func(hasSlot bool) {
		if !hasSlot {
			r.fail(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"node %d has more gets of over %d keys than the cluster can serve before their timeouts", r.context.NodeID, limits.SmallReadKeyCount))
			return
		}
		r.getSlot.startedAt = r.context.Now
		q.started, q.keyCount = append(q.started, r.getSlot), q.keyCount+len(keys)
		r.classifyStartedGet(r.getSlot)
		start()
	}
	isSlow := r.hasSlowGroup(r.getSlot)
	if len(q.waiting) == 0 && (!isSlow || len(q.slowWaiting) == 0) && r.hasFreeGetSlot(isSlow) {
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

// recordGetSuccess also counts a get that has lost its slot.
func (r *reader) recordGetSuccess() {
	if r.getSlot != nil && r.context.Now-r.getSlot.startedAt >= r.getSlowGetTime() {
		r.RecordBacklog()
	}
}

func (r *reader) releaseGetSlot() {
	if r.getSlot == nil {
		return
	}
	q := &r.gets
	if index := slices.Index(q.started, r.getSlot); index >= 0 {
		q.started, q.keyCount = slices.Delete(q.started, index, index+1), q.keyCount-len(r.getSlot.keys)
		if r.getSlot.isSlow {
			q.slowKeyCount -= len(r.getSlot.keys)
		}
	}
}

func (q *getQueue) hasWaitingGet() bool { return len(q.waiting)+len(q.slowWaiting) > 0 }

func (c *Coordinator) hasStartableSlowGet() bool {
	return len(c.gets.slowWaiting) > 0 && c.hasFreeGetSlot(true)
}

func (c *Coordinator) hasStartableGet() bool {
	return c.hasStartableSlowGet() || (len(c.gets.waiting) > 0 && c.hasFreeGetSlot(false))
}

func (c *Coordinator) startWaitingGets() {
	for q := &c.gets; c.hasStartableGet(); {
		if c.hasStartableSlowGet() {
			popWaitingRead(&q.slowWaiting).done(true)
			continue
		}
		next := popWaitingRead(&q.waiting)
		switch {
		case !c.hasSlowGroup(next.reader.getSlot):
			next.done(true)
		case len(q.slowWaiting) < c.MaxWaitingSlowGetCount:
			q.slowWaiting = append(q.slowWaiting, next)
		default:
			c.context.Metrics.Count(metrics.RequestShed)
			next.done(false)
		}
	}
}

func (c *Coordinator) updateSlowGroups() {
	q, now, slowTime := &c.gets, c.context.Now, c.getSlowGetTime()
	for _, slot := range q.started {
		if now-slot.startedAt < slowTime {
			break
		}
		for _, share := range slot.read.shares {
			if share.isPending && now-share.requestedAt >= slowTime {
				if q.slowGroups == nil {
					q.slowGroups = map[kv.GroupID]time.Duration{}
				}
				q.slowGroups[share.group] = now + slowGroupMemoryFactor*slowTime
			}
		}
	}
	groupCount := len(q.slowGroups)
	maps.DeleteFunc(q.slowGroups, func(_ kv.GroupID, expiresAt time.Duration) bool { return now >= expiresAt })
	if len(q.slowGroups) < groupCount {
		q.waiting, q.slowWaiting = append(q.slowWaiting, q.waiting...), nil
	}
	q.slowKeyCount = 0
	for _, slot := range q.started {
		c.classifyStartedGet(slot)
	}
}

// tickGetQueue frees slots only for waiting gets.
func (c *Coordinator) tickGetQueue() {
	q, now, maxAge := &c.gets, c.context.Now, c.getSlowGetTime()
	if now < q.backlogEndsAt {
		maxAge = maxGetSlotTime
	}
	c.updateSlowGroups()
	c.expireWaitingReads(&q.waiting)
	c.expireWaitingReads(&q.slowWaiting)
	for q.hasWaitingGet() && len(q.started) > 0 && now-q.started[0].startedAt >= maxAge {
		q.started[0].reader.releaseGetSlot()
	}
}
