package transport

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const lossReportInterval = 100 * time.Millisecond

// peer holds the links to one node and limits the rate of its loss reports.
type peer struct {
	transport *Transport
	id        kv.NodeID
	links     []link // by lane

	mutex           sync.Mutex
	process         *peerProcess // nil until the first handshake
	reportScheduled bool
	nextReportTime  time.Time
}

func newPeer(t *Transport, id kv.NodeID) *peer {
	p := &peer{transport: t, id: id, links: make([]link, t.config.LaneCount)}
	for lane := range p.links {
		p.links[lane].peer, p.links[lane].lane = p, Lane(lane)
	}
	return p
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
