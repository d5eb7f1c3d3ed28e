package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestDeadNodeIsDecommissionedBesideAnExhaustedDisk(t *testing.T) {
	s := startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: time.Hour}})
	dead, exhausted, _ := s.getInitialMembers(bob)
	id := dead.GetID()
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
	for range 3 {
		s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	}
	crashHosts(dead)
	s.runFor(time.Second)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, exhausted).HasRowGaps, true)
	s.observer.GetNode().SetNodeState(id, directory.NodeDecommissioning, func(err error) { s.requireSuccess(err) })
	s.runFor(2 * stepTimeout)
	requireEqual(s, "state", s.observer.GetNode().GetDirectory().FindNode(id).State, directory.NodeDecommissioned)
	s.commitBatch(makeTransfer(10)...)
}

func TestReplicasLeaveAnExhaustedDisk(t *testing.T) {
	s := startScript(t)
	exhausted, _, _ := s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
	s.commitBatch(makeTransfer(10)...)
	s.runFor(4 * stepTimeout)
	s.awaitReplacement(bob, exhausted.GetID())
	s.requireBalances(90, 110)
}

// The log-only voter replaces itself only once the exhausted voter's successor is current.
func TestReplicasLeaveAnExhaustedDiskBesideALogOnlyNode(t *testing.T) {
	for name, injectFault := range map[string]func(s *script, leader, logOnly *simulation.Host){
		"no further fault": func(*script, *simulation.Host, *simulation.Host) {},
		"leader restarts": func(s *script, leader, _ *simulation.Host) {
			s.awaitLearner(nil)
			s.restartHosts(leader)
		},
		"log-only node restarts": func(s *script, _, logOnly *simulation.Host) {
			s.awaitLearner(nil)
			s.restartHosts(logOnly)
		},
		"receiver restarts": func(s *script, _, _ *simulation.Host) { s.restartHosts(s.awaitLearner(nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: time.Hour}})
			leader, exhausted, logOnly := s.getInitialMembers(bob)
			s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
			for range 3 {
				s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
			}
			s.commitBatch(makeTransfer(10)...)
			countReplaced := s.loseRows(logOnly)
			s.runFor(2 * time.Second)
			requireEqual(s, "has_row_gaps", s.inspectReplica(bob, exhausted).HasRowGaps, true)
			requireEqual(s, "replaced_count", countReplaced(), 0)
			s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool {
				return s.cluster.GetLatestDirectory().Groups[s.findGroup(bob)].FindReplica(exhausted.GetID()) == 0
			}))
			injectFault(s, leader, logOnly)
			s.awaitReplacements(countReplaced, 1)
			crashHosts(leader, exhausted)
			s.requireBalances(90, 110)
		})
	}
}
