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
	var violation error
	for _, host := range []*simulation.Host{survivor, returning} {
		if delay := host.GetNode().GetDirectory().Settings.RepairDelay; delay != 3*time.Hour {
			violation = fmt.Errorf("repair_delay=%v on %v, expected the acknowledged 3h", delay, host)
		}
	}
	testcheck.ExpectFailure(t, "A directory change that an abandonment lost can replace a later one", violation)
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
	cached, expectedCount := returning.GetNode().GetDirectory(), len(survivor.GetNode().GetDirectory().Nodes)
	if delay := cached.Settings.RepairDelay; delay != 3*time.Hour || len(cached.Nodes) != expectedCount {
		violation = fmt.Errorf("repair_delay=%v node_count=%d, expected the acknowledged 3h and %d", delay, len(cached.Nodes), expectedCount)
	}
	testcheck.ExpectFailure(t, "Nodes can disagree on a join that an abandonment lost", violation)
}

// loseHandover loses the handover of key between two groups on nodes 4 to 6, which
// return with intact disks after the survivors have changed the directory.
func (q *restartSequence) loseHandover() (key string, target kv.GroupID) {
	intact := q.cluster.Hosts[3:6]
	key, targetKey := q.findKeyLedBy(intact[0]), q.findKeyLedBy(intact[1])
	target = q.findGroup(targetKey)
	survivor, _ := q.loseDirectoryChanges(func(*simulation.Host) {
		q.handOver(key, targetKey)
		q.setRepairDelay(intact[0], 3*time.Hour) // A changed setting flushes each cache.
		q.awaitDirectory(intact...)
		for _, host := range intact {
			host.Stop()
		}
	})
	q.setRepairDelayTwice(survivor)
	q.restartHosts(intact...)
	q.runFor(stepTimeout)
	q.observer = survivor
	return key, target
}

func TestOutdatedDirectoryDoesNotUndoALostHandoverInACache(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, target := q.loseHandover()
	for _, host := range q.cluster.Hosts[3:6] {
		requireEqual(q.script, "group", host.GetNode().GetDirectory().FindGroup([]byte(key)), target)
	}
}

func TestRangeOfALostHandoverStaysReadable(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, _ := q.loseHandover()
	var violation error
	if failure := q.submitGet(key).awaitResponse().GetError(); failure != nil {
		violation = fmt.Errorf("the read of key=%q failed: %v", key, failure)
	}
	testcheck.ExpectFailure(t, "A range whose handover an abandonment lost can become unreadable", violation)
}
