package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// ListTransactions calls done on a loop with the limit oldest unfinished transactions that the node coordinates.
func (n *Node) ListTransactions(limit int, done func(*parakvv1.ListTransactionsResponse)) {
	list := &parakvv1.ListTransactionsResponse{}
	visitShards(n.shards, func(s *shard) { s.coordinator.AddActiveTransactions(list, limit) }, func() {
		list.Transactions = keepOldest(list.Transactions, limit, (*parakvv1.ActiveTransaction).GetAgeMicroseconds)
		done(list)
	})
}

// CancelTransaction is Coordinator.CancelTransaction. It calls done on a loop.
func (n *Node) CancelTransaction(id parakvv1.TransactionID, done func(*parakvv1.CancelTransactionResponse)) {
	s := n.getCoordinatorShard(id.Nonce)
	s.post(func() {
		s.coordinator.CancelTransaction(id, func(isCanceled bool) { done(&parakvv1.CancelTransactionResponse{MayBeRetried: !isCanceled}) })
	})
}
