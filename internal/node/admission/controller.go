package admission

import (
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// A request must leave the queue with startReservePercent of its timeout, within these bounds.
	startReservePercent              = 30
	minStartReserve, maxStartReserve = 300 * time.Millisecond, 1500 * time.Millisecond
	// overloadStartReserve is the least under overload, unless all timeouts are shorter. There are then
	// more requests than slots, and those with little time left would be ambiguous after a short stall.
	overloadStartReserve = 500 * time.Millisecond
)

// Controller is a window of started requests and a FIFO queue in front of it.
type Controller[Request any] struct {
	window   window
	overload overloadDetector
	syncWait syncWaitEstimator
	queue    []queuedRequest[Request]
	// nextExpiry is at most the least expiresAt in queue.
	nextExpiry time.Duration
	// waitingCount counts the started requests that have left the window.
	waitingCount int
}

type queuedRequest[Request any] struct {
	request   Request
	expiresAt time.Duration
	isRetry   bool
}

// NewController returns a Controller whose window never exceeds maxWindow.
func NewController[Request any](maxWindow int) *Controller[Request] {
	return &Controller[Request]{window: window{size: min(idleWindow, maxWindow), maxSize: maxWindow}}
}

// TryStart counts a new request, and reports whether it has started. Otherwise the caller
// passes it to Enqueue.
func (c *Controller[Request]) TryStart(now time.Duration) bool {
	c.overload.arrivalCount++
	if len(c.queue) > 0 || !c.window.hasFreeSlot() || c.overload.isOverloaded(now) {
		return false
	}
	c.window.countStart()
	return true
}

// ForceStart counts a request that may not wait, because it releases locks.
func (c *Controller[Request]) ForceStart() {
	c.overload.arrivalCount++
	c.window.countStart()
}

// Finish follows the response to a started request. One that isTimedOut is no throughput:
// otherwise a window whose requests all time out would sustain itself.
func (c *Controller[Request]) Finish(isTimedOut bool) {
	if c.window.activeCount--; isTimedOut {
		c.window.timedOutCount++
		return
	}
	c.window.servedCount++
	c.overload.finishCount++
}

// maxWaitingFactor is the number of lock waiters relative to the largest window.
const maxWaitingFactor = 2

// BeginWait frees the slot of a started request that waits for a lock, so that it delays no request for
// other keys. If too many wait, it returns false, and the caller must fail the request.
func (c *Controller[Request]) BeginWait() bool {
	if c.waitingCount >= maxWaitingFactor*c.window.maxSize {
		return false
	}
	c.waitingCount++
	c.window.activeCount--
	return true
}

// EndWait must precede the Finish of a request whose BeginWait succeeded.
func (c *Controller[Request]) EndWait() {
	c.waitingCount--
	c.window.activeCount++
}

// getMaxWait leaves a part of a timeout, at most half, for the commit, its abort or a retry.
func getMaxWait(timeout time.Duration) time.Duration {
	return timeout - min(timeout/2, max(timeout*startReservePercent/100, minStartReserve), maxStartReserve)
}

// Enqueue returns false if the request must be rejected because of overload.
func (c *Controller[Request]) Enqueue(now time.Duration, request Request, deadline time.Duration) bool {
	expiresAt := now + getMaxWait(deadline-now)
	c.syncWait.queuedTimeout = deadline - now
	c.overload.longestTimeout = max(c.overload.longestTimeout, deadline-now)
	if c.overload.isOverloaded(now) {
		reserve := min(overloadStartReserve, c.overload.getLongestTimeout()*2/3)
		if expiresAt = min(expiresAt, deadline-reserve); expiresAt <= now || len(c.queue) > c.overload.getMaxQueueLength() {
			if len(c.queue) > 0 {
				c.overload.extendOverload(now)
			}
			return false
		}
	}
	c.queue, c.nextExpiry = append(c.queue, queuedRequest[Request]{request: request, expiresAt: expiresAt}), min(c.nextExpiry, expiresAt)
	return true
}

// MarkLastAsRetry follows an Enqueue that succeeded, and moves its request ahead of all first attempts.
// After a failover, a retry would otherwise wait for the failover and then for the backlog that it caused.
func (c *Controller[Request]) MarkLastAsRetry() {
	last := len(c.queue) - 1
	retry := c.queue[last]
	retry.isRetry = true
	index := slices.IndexFunc(c.queue, func(queued queuedRequest[Request]) bool { return !queued.isRetry })
	c.queue = slices.Insert(c.queue[:last], index, retry)
}

// CanStartNext reports whether StartNext has a request to return.
func (c *Controller[Request]) CanStartNext() bool { return len(c.queue) > 0 && c.window.hasFreeSlot() }

// StartNext requires CanStartNext.
func (c *Controller[Request]) StartNext() Request {
	request := c.queue[0].request
	if c.queue[0], c.queue = (queuedRequest[Request]{}), c.queue[1:]; len(c.queue) == 0 {
		c.queue = nil // The array may be as large as the longest backlog.
	}
	c.window.countStart()
	return request
}

// ObserveDelay takes the standing delay of this node, or of one that has responded to this loop.
// Both count alike, so that a busy node does not starve its own clients.
func (c *Controller[Request]) ObserveDelay(node kv.NodeID, delay time.Duration) {
	c.window.reports.addDelay(node, delay)
}

// ObserveSyncAge precedes Tick, and takes for how long this node's sync has been in progress, or zero,
// and how long the previous one took.
func (c *Controller[Request]) ObserveSyncAge(now, age, previousDuration time.Duration) {
	c.syncWait.observeSyncAge(now, age, previousDuration)
}

// Tick adjusts the window, at most once per roundTime, and passes the expired requests to reject.
func (c *Controller[Request]) Tick(now, roundTime time.Duration, reject func(Request)) {
	c.window.isDiskStalled = c.syncWait.isStalled
	c.window.adjustIfDue(now, roundTime, &c.overload)
	c.window.updateSyncSize(now, c.overload.getRate(), c.syncWait.getWait())
	c.overload.isSaturated = c.overload.isSaturated || c.window.isSaturated
	if now >= c.nextExpiry {
		c.nextExpiry = math.MaxInt64
		c.queue = slices.DeleteFunc(c.queue, func(queued queuedRequest[Request]) bool {
			if now < queued.expiresAt {
				c.nextExpiry = min(c.nextExpiry, queued.expiresAt)
				return false
			}
			c.overload.hasExpired = true
			reject(queued.request)
			return true
		})
	}
	c.overload.finishIntervalIfDue(now, len(c.queue))
}

// State is what a Controller exports.
type State struct {
	Window, ActiveCount, QueueLength int
}

// GetState returns the current State.
func (c *Controller[Request]) GetState() State {
	return State{Window: c.window.getLimit(), ActiveCount: c.window.activeCount, QueueLength: len(c.queue)}
}

// IsOverloaded reports whether the excess of the requests is rejected at once.
func (c *Controller[Request]) IsOverloaded(now time.Duration) bool {
	return c.overload.isOverloaded(now)
}
