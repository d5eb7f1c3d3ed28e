package node

import (
	"fmt"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/congestion"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const (
	// maxActiveBytes is the size of unanswered requests at which large ones are rejected.
	maxActiveBytes = 256 << 20
	// A request above smallRequestBytes counts only by its bytes, so that large
	// requests cannot cause the rejection of transfers.
	smallRequestBytes = 64 << 10
	// admissionInterval is how often the limit is adjusted.
	admissionInterval = 200 * time.Millisecond
	// congestedLatency is the commit latency that shows a standing queue, if most
	// commits of two intervals in a row exceed it.
	congestedLatency = 300 * time.Millisecond
	minActiveLimit   = congestion.MinActiveCount
	// A Get of more than smallReadKeyCount keys is a bulk read. It costs as much as
	// many transfers, so a limit on requests alone would admit more work than the
	// cluster finishes before the requests time out.
	smallReadKeyCount = 32
	// maxBulkReadKeyCount is the keys of unanswered bulk reads above which new ones are rejected.
	maxBulkReadKeyCount = 32_768
)

// admission limits the requests that are submitted and not answered. A fixed
// limit cannot fit both a burst on an idle cluster and a slow cluster, so under
// congestion the limit drops to what the node answers in congestedLatency.
type admission struct {
	requestCount, byteCount, bulkReadKeyCount atomic.Int64
	limit                                     atomic.Int64
	// responseCount and slowCommitExcess cover the current interval. The latter is
	// the commits that exceeded congestedLatency minus the others.
	responseCount, slowCommitExcess atomic.Int64
	// congestion covers timeouts for which limit is too high or drops too late.
	congestion congestion.Estimator

	// The control loop owns the remaining fields.
	maxLimit       int64
	intervalStart  time.Duration
	congestedCount int
}

// requestLoad is what one request, or all unanswered ones, count against the limits.
type requestLoad struct {
	requestCount, byteCount, bulkReadKeyCount int64
	isLarge                                   bool
}

// estimateLoad includes the memory of the list items, which is many times their
// encoded size if they are short.
func estimateLoad(request *parakvv1.Request, requestBytes int) requestLoad {
	const itemBytes = 128
	step := request.GetStep()
	keyCount := len(request.GetGet().GetKeys()) + len(step.GetGet().GetKeys())
	itemCount := keyCount + len(request.GetCommitBatch().GetOperations()) + len(step.GetOperations()) + len(request.GetOpenSnapshot().GetSpans())
	load := requestLoad{requestCount: 1, byteCount: int64(requestBytes + itemBytes*itemCount)}
	if load.byteCount > smallRequestBytes {
		load.requestCount, load.isLarge = 0, true
	}
	// A Get above MaxReadKeyCount must get its own error, which is not retryable.
	if keyCount > smallReadKeyCount && keyCount <= parakvv1.MaxReadKeyCount {
		load.bulkReadKeyCount = int64(keyCount)
	}
	return load
}

// addLoad returns the new totals. Their bulkReadKeyCount is zero unless load is a bulk
// read, and isLarge is that of load.
func (a *admission) addLoad(load requestLoad) requestLoad {
	active := requestLoad{requestCount: a.requestCount.Add(load.requestCount), byteCount: a.byteCount.Add(load.byteCount), isLarge: load.isLarge}
	if load.bulkReadKeyCount != 0 {
		active.bulkReadKeyCount = a.bulkReadKeyCount.Add(load.bulkReadKeyCount)
	}
	return active
}

func (a *admission) start(maxLimit int) {
	a.maxLimit = int64(maxLimit)
	a.limit.Store(a.maxLimit)
}

func (a *admission) observeResponse(response *parakvv1.Response, load requestLoad, activeCount int64, submittedAt, now time.Duration) {
	a.addLoad(requestLoad{requestCount: -load.requestCount, byteCount: -load.byteCount, bulkReadKeyCount: -load.bulkReadKeyCount})
	if response.GetError() == nil {
		a.responseCount.Add(1)
	}
	if response.GetCommitBatch() != nil || response.GetStep().GetCommit() != nil {
		a.congestion.ObserveCommit(now, now-submittedAt, activeCount)
		if now-submittedAt > congestedLatency {
			a.slowCommitExcess.Add(1)
		} else {
			a.slowCommitExcess.Add(-1)
		}
	}
}

func (a *admission) adjustLimit(now time.Duration) {
	elapsed := now - a.intervalStart
	if elapsed < admissionInterval {
		return
	}
	a.intervalStart = now
	responseCount, limit := a.responseCount.Swap(0), a.limit.Load()
	if a.slowCommitExcess.Swap(0) > 0 {
		if a.congestedCount++; a.congestedCount >= 2 {
			limit = min(limit, max(minActiveLimit, responseCount*int64(congestedLatency)/int64(elapsed)))
		}
	} else {
		a.congestedCount = 0
		limit += limit/8 + 1
	}
	a.limit.Store(min(limit, a.maxLimit))
}

// admit sheds new work before it takes a lock. The later steps of a transaction
// always pass, and outcome queries pass for longer, because both release locks.
func (n *Node) admit(request *parakvv1.Request, active requestLoad, now time.Duration) *parakvv1.Error {
	if !n.IsReady() {
		return n.newNotReadyError()
	}
	if failure := n.checkRestoreState(request); failure != nil {
		return failure
	}
	if failure := n.rejectIfDraining(request); failure != nil {
		return failure
	}
	excess := n.admission.describeExcess(request, active)
	if excess == "" {
		excess = n.admission.describeCongestion(request, active.requestCount, now)
	}
	if excess == "" {
		return nil
	}
	n.config.Metrics.Count(metrics.RequestShed)
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "node %d is overloaded: %s", n.id, excess)
}

// describeExcess names the limit that rejects request, or returns an empty string.
func (a *admission) describeExcess(request *parakvv1.Request, active requestLoad) string {
	limit := a.limit.Load()
	if request.GetGetOutcome() != nil {
		limit = 2 * a.maxLimit
	}
	switch {
	case continuesTransaction(request):
		return ""
	case active.requestCount > limit || (active.byteCount > maxActiveBytes && active.isLarge):
		return fmt.Sprintf("request_count=%d and request_bytes=%d, with max_request_count=%d and max_request_bytes=%d",
			active.requestCount, active.byteCount, limit, maxActiveBytes)
	case active.bulkReadKeyCount > maxBulkReadKeyCount:
		return fmt.Sprintf("bulk_read_key_count=%d, with max_bulk_read_key_count=%d", active.bulkReadKeyCount, maxBulkReadKeyCount)
	default:
		return ""
	}
}

// describeCongestion is describeExcess for a new transaction or Get whose timeout is too
// short for the queues. Admitting every Get would leave no capacity for transactions.
func (a *admission) describeCongestion(request *parakvv1.Request, activeCount int64, now time.Duration) string {
	timeout := coordinator.GetTimeout(request.TimeoutMicroseconds, parakvv1.DefaultRequestTimeout)
	isRejectable := request.GetCommitBatch() != nil || request.GetGet() != nil || request.GetStep().GetBegin() != nil
	if !isRejectable || !a.congestion.IsCongested(now, timeout, activeCount) {
		return ""
	}
	return fmt.Sprintf("recent commits were too slow for timeout=%v at request_count=%d", timeout, activeCount)
}

// continuesTransaction reports whether request is a step other than the first.
func continuesTransaction(request *parakvv1.Request) bool {
	step := request.GetStep()
	return step != nil && step.Begin == nil
}
