package transport

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/kv"
)

const lossReportInterval = 100 * time.Millisecond

// peer holds the two links to one node and limits the rate of its loss reports.
type peer struct {
	transport    *Transport
	id           kv.NodeID
	bulk, urgent link

	mutex           sync.Mutex
	reportScheduled bool
	nextReportTime  time.Time
}

func newPeer(t *Transport, id kv.NodeID) *peer {
	p := &peer{transport: t, id: id}
	p.bulk.peer, p.urgent.peer = p, p
	return p
}

func (p *peer) getLink(urgent bool) *link {
	if urgent {
		return &p.urgent
	}
	return &p.bulk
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
