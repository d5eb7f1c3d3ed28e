package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// A Get or Scan outside a transaction reserves memory for its largest possible response, or a multiple of its expected one,
// before it reads beyond a small result. So an excess of reads waits with few rows, and none is discarded after it was read.

const (
	fullHeldReadBytes = 128 << 20
	// minHeldReadBytes has two reservations, so that one slow read does not stop all others.
	minHeldReadBytes = 2 * parakvv1.MaxReadBytes
)

// getMaxHeldReadBytes bounds the rows of one event loop's reads outside transactions.
func (c *Coordinator) getMaxHeldReadBytes() int {
	return max(c.BudgetScale.ReduceBytes(fullHeldReadBytes), minHeldReadBytes)
}

// readBudget is the state of one Coordinator.
type readBudget struct {
	// heldReadBytes is the sum of reader.heldBytes.
	heldReadBytes int
	// reservedReadBytes is the sum of reader.reservationBytes over the reads that have their reservation.
	reservedReadBytes int
	// waitingReads may include reads that have ended.
	waitingReads []waitingRead
	// scanQueues has the groups with started or waiting scans.
	scanQueues []*scanQueue
	// startedScanCount is the sum of their used slots.
	startedScanCount int
	gets             getQueue
}

type waitingRead struct {
	reader    *reader
	expiresAt time.Duration
	done      func(isAdmitted bool)
}

func (r *reader) canReserve() bool {
	return r.reservedReadBytes+r.reservationBytes <= r.getMaxHeldReadBytes()
}

func newReadOverloadError() *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "too many large reads are in progress; retry, or run fewer at a time")
}

// tryReserve reports whether the read may use the bulk lane now. Otherwise its caller must call waitForReservation.
func (r *reader) tryReserve() bool {
	if r.needsReservation && len(r.waitingReads) == 0 && r.canReserve() {
		r.grantReservation()
	}
	return !r.needsReservation
}

func (r *reader) grantReservation() {
	r.needsReservation, r.hasReservation = false, true
	r.reservedReadBytes += r.reservationBytes
	r.leaveAdmissionWindow() // The read yields to commits from now on, so none may wait for its admission slot.
}

// resizeReservation gives up a reservation that is smaller than byteCount.
func (r *reader) resizeReservation(byteCount int) {
	if byteCount > r.reservationBytes {
		r.releaseReservation()
	}
	if !r.hasReservation {
		r.reservationBytes = byteCount
	}
}

// leaveAdmissionWindow has no effect if too many requests wait.
func (r *reader) leaveAdmissionWindow() {
	if limiter, isLimited := r.caller.(WaitLimiter); isLimited {
		limiter.AdmitWait()
	}
}

// waitForReservation calls done unless the read ends first.
func (r *reader) waitForReservation(done func(isReserved bool)) {
	r.context.Metrics.Count(metrics.LargeReadQueued)
	r.waitInQueue(&r.waitingReads, done)
}

// waitInQueue gives up after half of the remaining time.
func (r *reader) waitInQueue(queue *[]waitingRead, done func(isAdmitted bool)) {
	if r.admitWait(r.caller) != nil {
		done(false)
		return
	}
	*queue = append(*queue, waitingRead{reader: r, expiresAt: r.context.Now + (r.deadline-r.context.Now)/2, done: done})
}

func (r *reader) releaseReservation() {
	if r.hasReservation {
		r.needsReservation, r.hasReservation = true, false
		r.reservedReadBytes -= r.reservationBytes
	}
}

// HasStartableRead reports whether StartWaitingReads has work.
func (c *Coordinator) HasStartableRead() bool {
	return c.canGrantReservation() || c.hasStartableGet() || slices.ContainsFunc(c.scanQueues, c.hasStartableScan)
}

func (c *Coordinator) canGrantReservation() bool {
	return len(c.waitingReads) > 0 && c.waitingReads[0].reader.canReserve()
}

// StartWaitingReads passes free reservations and slots on, in the order of arrival.
func (c *Coordinator) StartWaitingReads() {
	c.startWaitingScans()
	c.startWaitingGets()
	for c.canGrantReservation() {
		next := c.waitingReads[0]
		c.waitingReads[0], c.waitingReads = waitingRead{}, c.waitingReads[1:]
		if !next.reader.hasEnded {
			next.reader.grantReservation()
			next.done(true)
		}
	}
}

func (c *Coordinator) expireWaitingReads(queue *[]waitingRead) {
	var expired []waitingRead
	*queue = slices.DeleteFunc(*queue, func(read waitingRead) bool {
		if c.context.Now >= read.expiresAt {
			expired = append(expired, read)
		}
		return c.context.Now >= read.expiresAt
	})
	for _, read := range expired {
		if !read.reader.hasEnded {
			c.context.Metrics.Count(metrics.RequestShed)
			read.done(false)
		}
	}
}

// holdRows counts rows until the read ends, and reports whether they fit. One read counts
// for at most MaxReadBytes, so that a scan, which fetches ahead, stays within its reservation.
func (r *reader) holdRows(byteCount int) bool {
	if r.transaction != nil {
		return true
	}
	byteCount = min(byteCount, parakvv1.MaxReadBytes-r.heldBytes)
	r.heldBytes += byteCount
	r.heldReadBytes += byteCount
	// A read that waits for a lock gives up its reservation, so the rows that it has count too.
	if budget.IsSmall(r.heldBytes) || r.heldReadBytes <= r.getMaxHeldReadBytes() || (r.hasReservation && r.heldReadBytes <= 2*r.getMaxHeldReadBytes()) {
		return true
	}
	r.context.Metrics.Count(metrics.RequestShed)
	return false
}

func (r *reader) releaseRows() {
	r.heldReadBytes -= r.heldBytes
	r.heldBytes = 0
}

// endRead must precede the response to a read outside a transaction, or to a scan that admitScan has seen.
func (r *reader) endRead() {
	r.releaseRows()
	r.releaseReservation()
	r.releaseScanSlot()
	r.releaseGetSlot()
	r.hasEnded = true
}

// makeCredit returns the credit of a call whose result has at most byteCount.
func (r *reader) makeCredit(byteCount int) *router.Credit {
	r.flow.IsForeground = r.caller == nil
	return &router.Credit{Flow: &r.flow, Bytes: byteCount}
}

// chargeResult counts a result toward the loop's share of background work, unless it is small or belongs to a transaction.
func (r *reader) chargeResult(isBulk bool, rowCount, byteCount int) {
	if r.caller != nil && r.flow.IsBackground(r.context.Now) && (isBulk || byteCount > r.context.GetSmallResultBytes()) {
		r.context.ChargeBackgroundBytes(rowCount*eventloop.CountPieceBytes(nil, nil) + byteCount)
	}
}
