package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A log-only replica retains every entry that a voter lacks, also after its group has stopped
// taking writes. Once that log is exhausted, only the transactions that have state in the
// group get further commands. For any other, its deadline takes the place of a fence.

// mustOmitCommand reports whether the log is exhausted and the transaction has no applied or proposed state.
func (l *Leaseholder) mustOmitCommand(id kv.TransactionID) bool {
	if !l.replica.IsLogExhausted() || l.state.HasTransaction(id) {
		return false
	}
	p := l.findParticipant(id)
	return p == nil || (len(p.prepares) == 0 && !p.closed)
}

// decideWithoutCommand responds with wire.Waiting until the outcome is final. The caller repeats the request.
func (l *Leaseholder) decideWithoutCommand(decide *wire.Decide, caller eventloop.Caller) {
	if l.releaseReservations(decide.ID); l.isDurablyClosed(decide.ID) {
		l.Context.Respond(caller, l.readStoredOutcome(decide.ID, decide.RecordKey))
	} else {
		l.Context.Respond(caller, &wire.Waiting{})
	}
}
