package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func (s *script) setRepairDelay(host *simulation.Host, delay time.Duration) {
	s.Helper()
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		host.GetNode().EditDirectory(func(current *directory.Directory) (*directory.Directory, error) {
			next := current.MakeSuccessor()
			next.Settings.RepairDelay = delay
			return next, nil
		}, func(current, _ *directory.Directory) bool { return current.Settings.RepairDelay == delay }, done)
	}))
}

func (s *script) setRepairDelayTwice(host *simulation.Host) {
	s.setRepairDelay(host, time.Hour)
	s.setRepairDelay(host, 2*time.Hour)
}

// loseDirectoryChanges leaves the changes only on node 1, which is down, and in the cache of node 4, which is
// down too. Node 1 is abandoned, and the system group has a leaseholder again.
func (s *script) loseDirectoryChanges(changeDirectory func(*simulation.Host)) (survivor, returning *simulation.Host) {
	abandoned, survivor, lagging, returning := s.cluster.Hosts[0], s.cluster.Hosts[1], s.cluster.Hosts[2], s.cluster.Hosts[3]
	killHosts(lagging)
	s.runFor(separationPeriod)
	olderDisk := survivor.CopyDisk()
	changeDirectory(returning)
	killHosts(abandoned, returning)
	survivor.InjectDiskFault(simulation.DiskFileRestore, olderDisk, 0)
	s.restartHosts(survivor, lagging)
	s.abandonNode(survivor, abandoned)
	s.runFor(2 * time.Second)
	return survivor, returning
}

func TestSystemGroupRegainsALostDirectoryChangeFromACache(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, returning := s.loseDirectoryChanges(s.setRepairDelayTwice)
	s.restartHosts(returning)
	s.runFor(2 * time.Second)
	s.setRepairDelay(survivor, 3*time.Hour)
	s.healFaults()
}

func TestLostDirectoryChangeDoesNotReplaceALaterOne(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, returning := s.loseDirectoryChanges(s.setRepairDelayTwice)
	s.setRepairDelay(survivor, 3*time.Hour)
	s.restartHosts(returning)
	s.runFor(stepTimeout)
	for _, host := range []*simulation.Host{survivor, returning} {
		requireEqual(s, "repair_delay", host.GetNode().GetDirectory().Settings.RepairDelay, 3*time.Hour)
	}
	s.healFaults()
}

func TestNodeWithALostJoinInItsDirectoryFollowsTheSystemGroup(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, returning := s.loseDirectoryChanges(func(returning *simulation.Host) {
		s.requireSuccess(s.awaitCallback(func(done func(error)) {
			returning.GetNode().RegisterNode(99, 0, "lost:1", returning.Zone, func(_ kv.NodeID, _ *directory.Directory, err error) { done(err) })
		}))
	})
	s.setRepairDelay(survivor, 3*time.Hour)
	s.restartHosts(returning)
	s.runFor(stepTimeout)
	var violation error
	if delay := returning.GetNode().GetDirectory().Settings.RepairDelay; delay != 3*time.Hour {
		violation = fmt.Errorf("repair_delay=%v, expected the acknowledged 3h", delay)
	}
	testcheck.ExpectFailure(t, "A node that knows a join or a group that an abandonment lost keeps its outdated directory", violation)
}
