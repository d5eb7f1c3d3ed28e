package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// handleRead starts a read, unless an earlier delivery of it is waiting. That one keeps
// its bound: with a new bound at each delivery, overlapping locks would starve the read.
func (l *Leaseholder) handleRead(body wire.Message, reader *command.Transaction, caller eventloop.Caller) {
	if r := l.waitingReads[caller]; r != nil {
		l.recordDelivery(r, caller)
		l.Context.Respond(caller, &wire.Waiting{}) // Its caller then keeps sending it within readTimeout.
		if r.participant != nil && (!r.hasWaited || r.hasLockWaitEnded) {
			l.Context.Respond(caller, &wire.Waiting{HasEnded: true})
		}
		return
	}
	l.startRequest(body, reader, caller)
}

// announceLongRead lets the coordinator free the admission slot of a waiting read outside a
// transaction. Most such waits end within a round of consensus, and need no message.
func (l *Leaseholder) announceLongRead(r *request) {
	if r.participant == nil && r.hasWaited && !r.hasResponse && !r.isLongRead && l.Context.Now-r.arrivedAt >= pacing.WatchDelay {
		r.isLongRead = true
		l.Context.Respond(r.caller, &wire.Waiting{})
	}
}
