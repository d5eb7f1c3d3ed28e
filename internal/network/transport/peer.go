package transport

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const lossReportInterval = 100 * time.Millisecond

// peer holds the links to one node and limits the rate of its loss reports.
type peer struct {
	transport *Transport
	id        kv.NodeID
	// links is indexed by Lane. A peer with more loops uses lanes on which this node sends nothing.
	links [math.MaxUint8 + 1]atomic.Pointer[link]

	mutex           sync.Mutex
	process         *peerProcess // nil until the first handshake
	reportScheduled bool
	nextReportTime  time.Time
	laneFailures    []laneFailure
}

func (p *peer) getOrCreateLink(lane Lane) *link {
	if p.links[lane].Load() == nil {
		p.links[lane].CompareAndSwap(nil, &link{peer: p, lane: lane})
	}
	return p.links[lane].Load()
}

// sendFrame returns false if it dropped frame.
func (p *peer) sendFrame(lane Lane, frame []byte) bool {
	l := p.getOrCreateLink(lane)
	if lane == heartbeatLane {
		if p.probeFailedLanes() {
			return false
		}
		l.sendPadding()
		p.queueNoticesIfDue()
	}
	return l.sendFrame(frame)
}

// reportLoss ensures that a call of OnConnectionLost starts after this call.
// A report within lossReportInterval of the last is postponed, not omitted.
func (p *peer) reportLoss() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reportScheduled {
		return
	}
	p.reportScheduled = true
	reportTime := p.nextReportTime
	p.transport.startTask(func() {
		if !p.transport.sleepUntil(reportTime) {
			return
		}
		p.mutex.Lock()
		p.reportScheduled, p.nextReportTime = false, time.Now().Add(lossReportInterval)
		p.mutex.Unlock()
		p.transport.config.OnConnectionLost(p.id)
	})
}
