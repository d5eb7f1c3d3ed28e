package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestDecommissionFinishesIfTheReceiversDiskFillsDuringTheCopy(t *testing.T) {
	for name, isDead := range map[string]bool{"running": false, "dead": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, leaving, _ := s.getInitialMembers(bob)
			leavingID := leaving.GetID()
			offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
			s.requireSuccess(s.awaitCallback(func(done func(error)) {
				s.observer.GetNode().SetNodeState(leavingID, directory.NodeDecommissioning, done)
			}))
			if isDead {
				leaving.Destroy()
			}
			s.runFor(stepTimeout)
			s.setFreeDiskBytes(simulation.FullDiskFreeBytes, s.awaitLearner(nil))
			offers.releaseMessages()
			s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return s.cluster.GetLatestDirectory().FindNode(leavingID).Retired }))
			s.requireBalances(100, 100)
		})
	}
}
