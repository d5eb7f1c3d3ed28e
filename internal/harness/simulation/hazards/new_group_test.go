package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func (s *script) addGroup(nodes ...kv.NodeID) (added kv.GroupID) {
	s.Helper()
	s.editDirectory(func(next *directory.Directory) (err error) {
		added, err = next.AddGroup(nodes, 0)
		return err
	})
	return added
}

func TestNewGroupElectsALeaderBesideADeadVoter(t *testing.T) {
	for name, test := range map[string]struct{ hadPowerLoss, restartsAgain bool }{
		"no power loss": {}, "power loss": {hadPowerLoss: true}, "power loss and a later kill": {hadPowerLoss: true, restartsAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, restarted, dead := s.getInitialMembers(bob)
			if test.hadPowerLoss {
				crashHosts(restarted)
				s.healFaults()
			}
			crashHosts(dead)
			if test.restartsAgain {
				killHosts(restarted)
				s.restartHosts(restarted)
			}
			// The node without replicas in the zone of leader was no last contact of restarted, so it cannot vouch for it.
			spareID := leader.GetID() + 3
			added := s.addGroup(spareID, restarted.GetID(), dead.GetID())
			s.runFor(2 * stepTimeout)
			groups, err := s.cluster.InspectReplicas()
			s.requireSuccess(err)
			requireEqual(s, "running_replica_count", len(groups[added]), 2)
			requireEqual(s, "has_leaseholder", groups[added][0].HasLease || groups[added][1].HasLease, true)
		})
	}
}

// The restored disk has run fences from before the group was added, and the intact voter may give a later one.
func TestReplicaRolledBackToBeforeItsGroupWaitsForTheIntactVoter(t *testing.T) {
	for _, hasLaterFence := range []bool{false, true} {
		t.Run(fmt.Sprint("has_later_fence=", hasLaterFence), func(t *testing.T) {
			s := startScript(t)
			intact, faulty, lagging := s.getInitialMembers(bob)
			crashHosts(faulty)
			s.healFaults()
			crashHosts(lagging)
			s.runFor(separationPeriod)
			olderDisk := faulty.CopyDisk()
			s.hideLogPositions()
			s.healFaults()
			added := s.addGroup(intact.GetID(), faulty.GetID(), lagging.GetID())
			s.waitUntilConverged()
			s.requestHandover(bob, added)
			requireEqual(s, "group of bob", s.awaitHandover(bob), added)
			s.waitUntilConverged()
			killHosts(lagging)
			s.commitBatch(makeAdd(bob, 10))

			s.holdMessages(messages{class: matchKinds(wire.KindRaft, wire.KindLogReport), from: intact})
			faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
			if hasLaterFence {
				offers := s.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult), to: faulty})
				s.restartHosts(faulty, lagging)
				s.runFor(time.Second)
				offers.releaseMessages()
			}
			crashHosts(intact)
			s.restartHosts(faulty, lagging)
			s.runFor(3 * time.Second)
			s.submitGet(bob).requireError(reasonUnavailable)
			s.healFaults()
			s.requireBalances(100, 110)
		})
	}
}
