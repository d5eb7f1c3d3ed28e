package server

import (
	"math"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// lostSequence is the Prepare that a transaction loses. In a batch it is the
// first that does not carry the record.
const lostSequence command.Sequence = 2

// newSendFilter returns the filter for the message faults of a node, or nil if it has none.
func newSendFilter(self kv.NodeID, faults *parakvv1.SetFaultsRequest) node.SendFilter {
	if !faults.StrandTransactions && faults.LostWriteFraction == 0 && faults.UnacknowledgedNodeId == 0 {
		return nil
	}
	return func(to kv.NodeID, message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Decide:
			return faults.StrandTransactions && message.ID.Coordinator() == self
		case *wire.Stale, *wire.Progress:
			return faults.StrandTransactions
		case *wire.Prepare:
			// The random nonce selects the transaction, so that every re-send is lost too.
			id := message.Transaction.ID
			return id.Coordinator() == self && message.Sequence == lostSequence && float64(id.Nonce) < faults.LostWriteFraction*math.MaxUint64
		case *wire.PrepareResult, *wire.BatchResult:
			return to == kv.NodeID(faults.UnacknowledgedNodeId)
		default:
			return false
		}
	}
}
