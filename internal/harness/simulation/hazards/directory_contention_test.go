package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestDecommissionFinishesBesideContinuousRenewalsOfAHistoryHold(t *testing.T) {
	for name, isDead := range map[string]bool{"running": false, "dead": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, leaving, _ := s.getInitialMembers(bob)
			leavingID := leaving.GetID()
			isRetired := func() bool { return s.cluster.GetLatestDirectory().FindNode(leavingID).Retired }
			s.requireSuccess(s.awaitCallback(func(done func(error)) {
				s.observer.GetNode().SetNodeState(leavingID, directory.NodeDecommissioning, done)
			}))
			if isDead {
				leaving.Destroy()
			}
			s.cluster.Hosts[0].BackgroundDelay = 30 * time.Millisecond // Each renewal waits for a flush.
			var renewHold func(*parakvv1.Error)
			renewHold = func(*parakvv1.Error) {
				if n := s.cluster.Hosts[0].GetNode(); !isRetired() {
					n.HoldHistory(1, n.ReadClusterTime(), time.Minute, renewHold)
				}
			}
			renewHold(nil)
			s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, isRetired))
		})
	}
}
