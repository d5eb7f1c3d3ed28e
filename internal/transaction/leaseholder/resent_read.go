package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// handleRead starts a read, unless an earlier delivery of it is waiting. That one keeps
// its bound: with a new bound at each delivery, overlapping locks would starve the read.
func (l *Leaseholder) handleRead(body wire.Message, reader *command.Transaction, caller eventloop.Caller) {
	if r := l.waitingReads[caller]; r != nil {
		r.deliveredAt = l.Context.Now
		l.Context.Respond(caller, &wire.Waiting{})
		return
	}
	l.startRequest(body, reader, caller)
}
