package node

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

// DefersLocks implements coordinator.LockDeferrer.
func (s *Submission) DefersLocks() bool { return s.WasClientSilent }

// AbortSilentTransaction is coordinator.Coordinator.AbortSilentTransaction for any goroutine. It
// passes the steps in the admission queue, so the caller must repeat it while the client is silent.
func (n *Node) AbortSilentTransaction(transactionID []byte, failure *parakvv1.Error) {
	if nonce, found := parakvv1.ReadNonce(transactionID); found {
		s := n.getCoordinatorShard(nonce)
		s.post(func() { s.coordinator.AbortSilentTransaction(transactionID, failure) })
	}
}

// RestartIdleTimeout is coordinator.Coordinator.RestartIdleTimeout for any goroutine.
func (n *Node) RestartIdleTimeout(transactionID []byte) {
	if nonce, found := parakvv1.ReadNonce(transactionID); found {
		s := n.getCoordinatorShard(nonce)
		s.post(func() { s.coordinator.RestartIdleTimeout(transactionID) })
	}
}
