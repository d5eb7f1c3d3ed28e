package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// Locks, records and outcomes are stored under a kv.TransactionID, which has no incarnation. Its nonce is therefore
// the client's nonce masked with the incarnation, so that two runs of a node name different transactions.
// The mask is part of the stored format.

// maskedNonceFlag is set in the incarnation that clients see. An ID without it
// is from a release that stored nonces unchanged, and can only be queried.
const maskedNonceFlag = 1 << 30

// GetClientIncarnation returns the incarnation that clients put in the IDs for a run of a node.
func GetClientIncarnation(incarnation uint32) uint32 { return incarnation | maskedNonceFlag }

// ToggleNonceMask converts a client's nonce to that of a kv.TransactionID, or back.
func ToggleNonceMask(nonce uint64, incarnation uint32) uint64 {
	return nonce ^ uint64(GetClientIncarnation(incarnation))*0x9e3779b97f4a7c15
}

// ConvertFromClientID returns the transaction that id names, without a priority.
func ConvertFromClientID(id parakvv1.TransactionID) command.Transaction {
	if id.Incarnation&maskedNonceFlag == 0 {
		id.Incarnation = 0 // No running coordinator accepts it.
	} else {
		id.Incarnation &^= maskedNonceFlag
		id.Nonce = ToggleNonceMask(id.Nonce, id.Incarnation)
	}
	deadline := hlc.MakeTimestamp(id.DeadlineMicroseconds, id.NodeID)
	return command.Transaction{ID: kv.TransactionID{Deadline: deadline, Nonce: id.Nonce}, Incarnation: id.Incarnation, RecordKey: id.RecordKey}
}

// ConvertToClientID returns an ID that names transaction. It is the client's own, unless an earlier release began the transaction.
func ConvertToClientID(clusterID uint64, transaction *command.Transaction) parakvv1.TransactionID {
	return parakvv1.TransactionID{
		ClusterID: clusterID, NodeID: uint32(transaction.ID.Coordinator()), Incarnation: GetClientIncarnation(transaction.Incarnation),
		DeadlineMicroseconds: transaction.ID.Deadline.Microseconds(), Nonce: ToggleNonceMask(transaction.ID.Nonce, transaction.Incarnation),
		RecordKey: transaction.RecordKey,
	}
}
