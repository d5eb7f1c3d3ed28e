package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// A scan costs a leaseholder far more than a commit, and a leaseholder knows no deadline. So a loop starts only a few scans
// for each group. The excess waits here, where it has no timestamp, rows or admission slot, and is refused before it times out.

const (
	// A loop has minScanSlotCount slots, and one more for each roundTimePerScanSlot of a round of consensus. Beyond
	// minGroupSlotCount, a group takes no more slots than remain free, so its backlog leaves slots to the others.
	minScanSlotCount     = 128
	roundTimePerScanSlot = 50 * time.Microsecond
	minGroupSlotCount    = 2
	// A scan loses its slot after minSlowScanTime plus slowScanFactor times the latency of a later scan of its group. It then
	// probably yields to commits. A fixed time would admit more scans than a busy leaseholder serves.
	minSlowScanTime = 50 * time.Millisecond
	slowScanFactor  = 4
	// While no scan of a group ends, one starts without a free slot to measure that latency, at intervals that double.
	minScanProbeInterval = 100 * time.Millisecond
)

// scanQueue has the scans whose first range is in one group.
type scanQueue struct {
	group kv.GroupID
	// isForTransactions separates the scans in transactions, which never yield to commits, from those that may.
	isForTransactions bool
	// started is in the order of the starts.
	started []startedScan
	waiting []waitingRead
}

type startedScan struct {
	reader    *reader
	startedAt time.Duration
}

func (c *Coordinator) getOrCreateScanQueue(p *page, isForTransactions bool) *scanQueue {
	routes := c.context.Directory
	index, end := routes.FindRangeIndexes(p.span)
	if p.reverse {
		index = end - 1
	}
	group := routes.GetRangeGroup(index)
	if found := slices.IndexFunc(c.scanQueues, func(q *scanQueue) bool { return q.group == group && q.isForTransactions == isForTransactions }); found >= 0 {
		return c.scanQueues[found]
	}
	c.scanQueues = append(c.scanQueues, &scanQueue{group: group, isForTransactions: isForTransactions})
	return c.scanQueues[len(c.scanQueues)-1]
}

func (c *Coordinator) canStartScan(q *scanQueue) bool {
	freeCount := minScanSlotCount + int(c.context.Liveness.GetUnqueuedRoundTime()/roundTimePerScanSlot) - c.startedScanCount
	if len(q.started) < max(freeCount, minGroupSlotCount) {
		return true
	}
	first, last := q.started[0].startedAt, q.started[len(q.started)-1].startedAt
	return c.context.Now-last >= max(minScanProbeInterval, last-first)
}

// admitScan calls start once the page has a slot, or fails the read. Marked scans have the limits of the bulk lane instead.
func (r *reader) admitScan(p *page, start func()) {
	if r.isBackground || p.span.IsEmpty() {
		start()
		return
	}
	q := r.getOrCreateScanQueue(p, r.transaction != nil)
	finishWait := func(hasSlot bool) {
		if !hasSlot {
			r.fail(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "node %d has more scans for group %d than that group can serve before their timeouts", r.context.NodeID, q.group))
			return
		}
		r.scanQueue, q.started = q, append(q.started, startedScan{reader: r, startedAt: r.context.Now})
		r.startedScanCount++
		start()
	}
	if len(q.waiting) == 0 && r.canStartScan(q) {
		finishWait(true)
		return
	}
	r.context.Metrics.Count(metrics.ScanQueued)
	r.waitInQueue(&q.waiting, func(hasSlot bool) {
		// Otherwise most pages of a backlog would end early, and their clients would request the rest.
		r.clientTimeout = min(r.clientTimeout, r.deadline-r.context.Now)
		finishWait(hasSlot)
	})
}

// admitFirstScan is admitScan for the first scan of a transaction without locks. Any other scan starts at once,
// because other requests may wait for the locks, and a refusal would discard the earlier scans.
func (t *transaction) admitFirstScan(r *reader, p *page, start func()) {
	if len(t.lockedGroups) > 0 || len(t.readSpans) > 0 {
		start()
		return
	}
	t.limitedScan, t.isScanQueued = r, true
	r.admitScan(p, func() {
		t.isScanQueued = false
		start()
	})
	if t.isScanQueued {
		t.admitWaitingSteps()
	}
}

// endLimitedScan follows the end of a step.
func (t *transaction) endLimitedScan() {
	if t.limitedScan != nil {
		t.limitedScan.endRead()
		t.limitedScan, t.isScanQueued = nil, false
	}
}

// releaseScanSlot follows the end of a scan, or the start of a long wait for a lock. It also frees the slots of much slower scans, which leave the admission window.
func (r *reader) releaseScanSlot() {
	q := r.scanQueue
	if q == nil {
		return
	}
	now := r.context.Now
	own := slices.IndexFunc(q.started, func(scan startedScan) bool { return scan.reader == r })
	slowTime := minSlowScanTime + slowScanFactor*(now-q.started[own].startedAt)
	q.started, r.scanQueue = slices.Delete(q.started, own, own+1), nil
	r.startedScanCount--
	for len(q.started) > 0 && now-q.started[0].startedAt >= slowTime {
		slow := q.started[0].reader
		q.started, slow.scanQueue = slices.Delete(q.started, 0, 1), nil
		r.startedScanCount--
		slow.leaveAdmissionWindow()
	}
}

func (c *Coordinator) hasStartableScan(q *scanQueue) bool {
	return len(q.waiting) > 0 && c.canStartScan(q)
}

func (c *Coordinator) startWaitingScans() {
	for _, q := range c.scanQueues {
		for c.hasStartableScan(q) {
			next := q.waiting[0]
			q.waiting[0], q.waiting = waitingRead{}, q.waiting[1:]
			if !next.reader.hasEnded {
				next.done(true)
			}
		}
	}
}

func (c *Coordinator) tickScanQueues() {
	for _, q := range c.scanQueues {
		c.expireWaitingReads(&q.waiting)
	}
	c.scanQueues = slices.DeleteFunc(c.scanQueues, func(q *scanQueue) bool { return len(q.started)+len(q.waiting) == 0 })
}
