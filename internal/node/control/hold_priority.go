package control

import (
	"sync/atomic"
	"time"
)

// holdContentionWindow is how long after a change of a history hold another proposal's failure is attributed to it.
const holdContentionWindow = time.Second

// holdPriority keeps changes of history holds, which any reader may request, from voiding
// every proposal of repair and placement. Any goroutine may use it.
type holdPriority struct {
	contendedUntil, deferredUntil atomic.Int64
}

// AdmitHoldChange reports whether this node's replica of the system group is to handle a
// change of a history hold. Its sender otherwise repeats it.
func (p *holdPriority) AdmitHoldChange(now time.Duration) bool {
	if int64(now) < p.deferredUntil.Load() {
		return false
	}
	p.contendedUntil.Store(int64(now + holdContentionWindow))
	return true
}

// deferHoldChanges follows a voided proposal, which started at startedAt and is repeated by retryAt.
func (p *holdPriority) deferHoldChanges(startedAt, retryAt time.Duration) {
	if int64(startedAt) < p.contendedUntil.Load() {
		p.deferredUntil.Store(int64(retryAt + holdContentionWindow))
	}
}

func (p *holdPriority) resumeHoldChanges() { p.deferredUntil.Store(0) }
