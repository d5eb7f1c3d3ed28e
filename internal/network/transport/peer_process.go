package transport

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// heartbeatLane is the lane on which a running peer sends at least once per second.
	heartbeatLane Lane = 0
	// processTimeout is how long after its last frame on heartbeatLane a process
	// excludes other processes with its node ID.
	processTimeout = 1500 * time.Millisecond
)

// clockOrigin makes monotonic times fit an atomic integer.
var clockOrigin = time.Now()

// peerProcess is the only process with which a peer's frames are exchanged. Two
// copies of a data directory would otherwise vote and acknowledge as one replica.
type peerProcess struct {
	id uint64
	// lifetime ends, and with it the connections, when another process takes over.
	lifetime context.Context
	cancel   context.CancelFunc
	// activeUntil is a duration since clockOrigin.
	activeUntil atomic.Int64
}

func (p *peerProcess) markActive() {
	p.activeUntil.Store(int64(time.Since(clockOrigin) + processTimeout))
}

// markInactive lets the next process connect at once after a restart.
func (p *peerProcess) markInactive() { p.activeUntil.Store(0) }

// admitProcess makes processID the peer's process, unless another one is active.
func (p *peer) admitProcess(processID uint64) (*peerProcess, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.process; current != nil {
		if current.id == processID {
			return current, nil
		}
		if time.Since(clockOrigin) < time.Duration(current.activeUntil.Load()) {
			return nil, fmt.Errorf("node_id=%d is connected as process_id=%016x, so process_id=%016x is a duplicate", p.id, current.id, processID)
		}
		current.cancel()
	}
	p.process = &peerProcess{id: processID}
	p.process.lifetime, p.process.cancel = context.WithCancel(p.transport.lifetime)
	return p.process, nil
}
