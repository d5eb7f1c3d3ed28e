package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// StartVerification is verification.Verifier.StartRun.
func (n *Node) StartVerification(spans kv.SpanSet, choice verification.Choice, done func(verification.Report)) *verification.Run {
	return n.control.verifier.StartRun(spans, choice, done)
}

// CheckForLastCopies calls done on a loop. Its argument is replica.Host.MayHaveLastCopy for the whole node.
func (n *Node) CheckForLastCopies(done func(mayHaveLastCopy bool)) {
	mayHaveLastCopy := false
	visitShards(n.shards, func(s *shard) { mayHaveLastCopy = mayHaveLastCopy || s.host.MayHaveLastCopy() }, func() { done(mayHaveLastCopy) })
}

// checkCopy is replica.Config.CheckCopy.
func (s *shard) checkCopy(check replica.CopyCheck, done func(replica.CopyCheckResult)) {
	control := s.node.control
	control.post(func() {
		control.verifier.CheckCopy(check, func(result replica.CopyCheckResult) { s.post(func() { done(result) }) })
	})
}

func (n *Node) summarizeVerification(states []ReplicaState) *parakvv1.VerificationStatus {
	status := &parakvv1.VerificationStatus{HasRouteDifference: n.control.verifier.HasRouteDifference()}
	now := n.environment.ReadMonotonic()
	for _, state := range states {
		if state.HasDifference {
			status.DifferingGroupIds = append(status.DifferingGroupIds, uint32(state.Group))
		}
		switch {
		case state.Group == kv.SystemGroupID:
		case state.VerifiedAt == 0:
			status.UnverifiedReplicaCount++
		default:
			status.MaxAgeMicroseconds = max(status.MaxAgeMicroseconds, uint64((now - state.VerifiedAt).Microseconds()))
		}
	}
	return status
}
