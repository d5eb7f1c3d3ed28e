package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// loseNodeBesideTwoLogOnlyNodes destroys node 1 and decommissions it. Node 2 is log-only and waits for that
// repair. Node 4, in the zone of node 1, is log-only and waits for node 2. The result waits until node 1 has left.
func (s *script) loseNodeBesideTwoLogOnlyNodes() (awaitDecommission func() error) {
	s.Helper()
	const deadID, peerID, receiverID, thirdID = 1, 2, 4, 6
	s.editDirectory(func(next *directory.Directory) error {
		group := &next.Groups[s.findGroup(bob)]
		group.Replicas = []kv.ReplicaID{group.FindReplica(thirdID), group.FindReplica(receiverID), kv.MakeReplicaID(peerID, next.Version)}
		return nil
	})
	s.waitUntilConverged()
	s.cluster.FindHost(deadID).Destroy()
	s.loseRows(s.cluster.FindHost(peerID), s.cluster.FindHost(receiverID))
	s.runFor(stepTimeout)
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		s.observer.GetNode().SetNodeState(deadID, directory.NodeDecommissioning, done)
	}))
	return func() error {
		return s.cluster.RunUntil(convergenceTimeout, func() bool { return s.cluster.GetLatestDirectory().FindNode(deadID).Retired })
	}
}

func TestRepairPassesOverALogOnlyReceiver(t *testing.T) {
	s := startScript(t)
	awaitDecommission := s.loseNodeBesideTwoLogOnlyNodes()
	s.requireSuccess(awaitDecommission())
	s.waitUntilConverged()
	s.requireBalances(100, 100)
}

func TestRepairFinishesIfItsOnlyReceiverIsLogOnly(t *testing.T) {
	s := startScript(t)
	s.coordinator.Destroy()
	awaitDecommission := s.loseNodeBesideTwoLogOnlyNodes()
	s.requireSuccess(awaitDecommission())
	s.waitUntilConverged()
	s.requireBalances(100, 100)
}
