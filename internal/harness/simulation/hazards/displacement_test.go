package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// restartOnEmptyDisk returns the intact disk of host, once a new node has joined at its address.
func (s *script) restartOnEmptyDisk(host *simulation.Host) (intact simulation.Disk) {
	s.Helper()
	host.Crash(simulation.CrashPowerLoss)
	intact = host.CopyDisk()
	host.Wipe()
	host.Restart()
	s.waitUntil("the empty disk joins as a new node", func() bool { return host.GetID() != 0 })
	return intact
}

// Two voters of bob's group start without their volumes, which are mounted later.
func TestDisplacedNodesThatAGroupNeedsKeepTheirData(t *testing.T) {
	s := startScript(t)
	first, second, _ := s.getInitialMembers(bob)
	firstID, secondID := first.GetID(), second.GetID()
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	firstDisk, secondDisk := s.restartOnEmptyDisk(first), s.restartOnEmptyDisk(second)
	s.runFor(5 * time.Second) // Placement runs several rounds.
	offers.dropMessages()

	first.ReattachDisk(firstDisk)
	second.ReattachDisk(secondDisk)
	s.healFaults()
	requireEqual(s, "first_node_id", first.GetID(), firstID)
	requireEqual(s, "second_node_id", second.GetID(), secondID)
	s.waitUntil("both nodes accept requests", func() bool { return !first.GetNode().IsDraining() && !second.GetNode().IsDraining() })
	s.requireBalances(100, 100)
}

func TestDisplacedNodeIsRetiredOnlyAfterItsReplicasAreRebuilt(t *testing.T) {
	s := startScript(t)
	_, wiped, _ := s.getInitialMembers(bob)
	wipedID := wiped.GetID()
	isRetired := func() bool { return s.cluster.GetLatestDirectory().FindNode(wipedID).Retired }
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	intact := s.restartOnEmptyDisk(wiped)
	offers.awaitMessage() // The repair does not wait for the repair delay.
	s.runFor(5 * time.Second)
	requireEqual(s, "is_retired", isRetired(), false)

	offers.releaseMessages()
	s.awaitReplacement(bob, wipedID)
	s.waitUntil("the displaced node is retired", isRetired)
	replacementID := wiped.GetID()
	wiped.ReattachDisk(intact)
	wiped.Restart()
	s.waitUntil("the retired node joins under a new ID", func() bool { return wiped.GetID() > replacementID })
}

func TestStoresThatAlternateAtOneAddressLeaveOneMember(t *testing.T) {
	s := startScript(t)
	_, host, _ := s.getInitialMembers(bob)
	s.holdMessages(messages{class: matchKinds(wire.KindNodeReport)}) // No node is retired.
	absentID, absentDisk := host.GetID(), s.restartOnEmptyDisk(host)
	for range 3 {
		s.runFor(time.Second)
		crashHosts(host)
		returningID, returningDisk := absentID, absentDisk
		absentID, absentDisk = host.GetID(), host.CopyDisk()
		host.ReattachDisk(returningDisk)
		host.Restart()
		s.waitUntil("only the running store is a member", func() bool {
			d := s.cluster.GetLatestDirectory()
			return d.FindNode(returningID).IsMember() && !d.FindNode(absentID).IsMember()
		})
	}
}

func TestMovedNodeDisplacesNobodyAtItsPreviousAddress(t *testing.T) {
	s := startScript(t)
	movedID, successorID := s.cluster.Hosts[3].GetID(), s.cluster.Hosts[6].GetID()
	s.editDirectory(func(next *directory.Directory) error {
		moved := next.FindNode(movedID)
		moved.State, moved.Address = directory.NodeDisplaced, next.FindNode(successorID).Address
		return nil
	})
	s.waitUntil("the moved node is reinstated", func() bool { return s.cluster.GetLatestDirectory().FindNode(movedID).IsMember() })
	requireEqual(s, "successor_state", s.cluster.GetLatestDirectory().FindNode(successorID).State, directory.NodeActive)
}

func TestEmptiedNodeAtAnotherAddressIsNotReadyBeforeTheRebuild(t *testing.T) {
	s := startScript(t)
	s.setRepairDelay(s.rival, time.Hour)
	_, emptied, _ := s.getInitialMembers(bob)
	killHosts(emptied)
	joined := s.joinHost(emptied.Zone)
	s.runFor(10 * time.Second)
	s.requireObstacle(joined, "silent node")
	killHosts(joined)
	s.restartHosts(joined)
	s.runFor(10 * time.Second)
	s.requireObstacle(joined, "silent node")

	chunks := s.holdMessages(messages{class: matchKinds(wire.KindSnapshotChunk)})
	s.setRepairDelay(joined, time.Second)
	chunks.awaitMessage()
	s.runFor(5 * time.Second)
	requireEqual(s, "is_ready during the rebuild", s.describeObstacle(joined) == "", false)
	chunks.releaseMessages()
	s.runFor(10 * time.Second)
	requireEqual(s, "obstacle after the rebuild", s.describeObstacle(joined), "")
}

func TestAddedNodeStaysReadyAfterANodeOfItsZoneFails(t *testing.T) {
	s := startScript(t)
	s.setRepairDelay(s.rival, time.Hour)
	_, neighbor, _ := s.getInitialMembers(bob)
	joined := s.joinHost(neighbor.Zone)
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(joined) == "" })
	killHosts(neighbor)
	s.runFor(2 * time.Second)
	requireEqual(s, "obstacle", s.describeObstacle(joined), "")
	killHosts(joined)
	s.restartHosts(joined)
	s.runFor(2 * time.Second)
	requireEqual(s, "obstacle after a restart", s.describeObstacle(joined), "")
}
