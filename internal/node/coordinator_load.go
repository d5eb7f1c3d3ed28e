package node

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

const (
	// fullCallsPerSecond is about 6,900 transfers, which take half of an event loop. A count,
	// unlike a busy time, does not rise with the frames that further coordinators cause.
	fullCallsPerSecond = 54_000
	// fullBacklogCount requests take about 100 ms to drain. A node sends few calls during a failover,
	// so without this limit its whole backlog would collect on the few coordinators.
	fullBacklogCount = 1000
	// bytesPerCall is the size of a request or a response that costs as much as a call.
	bytesPerCall            = 4 << 10
	coordinatorLoadInterval = 100 * time.Millisecond
)

// coordinatorLoadMeter measures the calls that the node sends to leaseholders. Only percent
// is used off the control loop.
type coordinatorLoadMeter struct {
	percent    atomic.Uint32
	measuredAt time.Duration
	callCount  uint64
}

// GetCoordinatorLoadPercent returns the value from which clients derive how many coordinators to use.
func (n *Node) GetCoordinatorLoadPercent() uint32 {
	percent := n.control.coordinatorLoad.percent.Load()
	if n.liveness.GetCongestionDelay() > 0 {
		// Further coordinators would drain no backlog, and each sends frames to every leaseholder.
		return percent
	}
	return max(percent, uint32(100*n.countBacklog()/fullBacklogCount))
}

// countBacklog returns the requests without a response, or zero while they all fit in the windows.
func (n *Node) countBacklog() int {
	if state := n.GetAdmissionState(); state.QueueLength > 0 {
		return state.Window + state.QueueLength
	}
	return 0
}

func (m *coordinatorLoadMeter) measureIfDue(counts *metrics.Set, now time.Duration) {
	elapsed := now - m.measuredAt
	if elapsed < coordinatorLoadInterval {
		return
	}
	callCount := counts.GetCount(metrics.CallSent) + counts.GetCount(metrics.CallBytes)/bytesPerCall
	if m.measuredAt != 0 {
		percent := 100 * float64(callCount-m.callCount) / elapsed.Seconds() / fullCallsPerSecond
		m.percent.Store((m.percent.Load() + uint32(percent)) / 2)
	}
	m.measuredAt, m.callCount = now, callCount
}
