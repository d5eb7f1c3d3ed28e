package hazards

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
)

func (s *script) setRepairDelay(host *simulation.Host, delay time.Duration) {
	s.Helper()
	s.requireSuccess(s.proposeRepairDelay(host, delay))
}

func (s *script) proposeRepairDelay(host *simulation.Host, delay time.Duration) error {
	s.Helper()
	return s.awaitCallback(func(done func(error)) {
		host.GetNode().EditDirectory(func(current *directory.Directory) (*directory.Directory, error) {
			next := current.MakeSuccessor()
			next.Settings.RepairDelay = delay
			return next, nil
		}, func(current, _ *directory.Directory) bool { return current.Settings.RepairDelay == delay }, done)
	})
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

// proposeRepairDelays proposes changeCount changes, or fewer if the system group refuses one.
func (s *script) proposeRepairDelays(host *simulation.Host, changeCount int) {
	s.Helper()
	for index := range changeCount {
		err := s.proposeRepairDelay(host, 4*time.Hour+time.Duration(index))
		if errors.Is(err, control.ErrSystemGroupUnavailable) {
			return
		}
		s.requireSuccess(err)
	}
}

func TestLostDirectoryChangeDoesNotReplaceALaterOne(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, returning := s.loseDirectoryChanges(s.setRepairDelayTwice)
	err := s.proposeRepairDelay(survivor, 3*time.Hour)
	s.restartHosts(returning)
	if errors.Is(err, control.ErrSystemGroupUnavailable) {
		err = s.proposeRepairDelay(survivor, 3*time.Hour)
	}
	s.requireSuccess(err)
	s.runFor(stepTimeout)
	for _, host := range []*simulation.Host{survivor, returning} {
		requireEqual(s, "repair_delay", host.GetNode().GetDirectory().Settings.RepairDelay, 3*time.Hour)
	}
	s.healFaults()
}

// loseJoin loses the join of a node that is down afterwards. Node 4 knows of it if hasWitness.
func (s *script) loseJoin(hasWitness bool) (survivor, returning, joined *simulation.Host) {
	survivor, returning = s.loseDirectoryChanges(func(returning *simulation.Host) {
		if !hasWitness {
			killHosts(returning)
		}
		joined = s.joinHost(returning.Zone)
		s.setRepairDelayTwice(joined)
		if hasWitness {
			s.awaitDirectory(returning)
		}
		killHosts(joined)
	})
	return survivor, returning, joined
}

func (s *script) joinHost(zone string) *simulation.Host {
	s.Helper()
	host := s.cluster.AddHost(zone)
	s.waitUntil("the node joins", func() bool { return host.GetNode() != nil && host.GetNode().IsReady() })
	return host
}

func TestNodesAgreeOnALostJoin(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, returning, joined := s.loseJoin(true)
	s.proposeRepairDelays(survivor, 3)
	s.restartHosts(returning)
	s.proposeRepairDelays(survivor, 1)
	joined.Restart()
	s.setRepairDelay(survivor, 3*time.Hour)
	requireEqual(s, "next_node_id", s.joinHost(survivor.Zone).GetID(), kv.NodeID(6))
	s.healFaults()
	expected := survivor.GetNode().GetDirectory()
	for _, host := range []*simulation.Host{returning, joined} {
		cached := host.GetNode().GetDirectory()
		requireEqual(s, "repair_delay", cached.Settings.RepairDelay, 3*time.Hour)
		requireEqual(s, "has_same_nodes", slices.Equal(cached.Nodes, expected.Nodes), true)
	}
}

// No remaining directory lists the node, so the system group cannot wait for it.
func TestNodeOfAJoinThatNoOtherNodeRemembersIsRejected(t *testing.T) {
	for name, changeCount := range map[string]int{"later version": 0, "earlier version": 4, "after a full change": 256} {
		t.Run(name, func(t *testing.T) {
			s := startRestartSequence(t, 4, *seed).script
			defer s.cluster.Close()
			survivor, returning, joined := s.loseJoin(false)
			s.restartHosts(returning)
			s.proposeRepairDelays(survivor, changeCount)
			s.runFor(2 * time.Second)
			expected := survivor.GetNode().GetDirectory().Settings
			joined.Restart()
			s.waitUntil("the node is rejected", joined.IsRejected)
			s.requireEventCount("rollback_detected", 0)
			for _, host := range []*simulation.Host{survivor, returning} {
				requireEqual(s, "settings", host.GetNode().GetDirectory().Settings, expected)
				requireEqual(s, "node_count", len(host.GetNode().GetDirectory().Nodes), 4)
			}
		})
	}
}

// loseHandover loses the handover of key between two groups on nodes 4 to 6, and the changes of
// stopHosts. Those nodes return after the survivors have proposed changeCount changes.
func (q *restartSequence) loseHandover(changeCount int, stopHosts func(source kv.GroupID, hosts []*simulation.Host)) (key string, target kv.GroupID) {
	intact := q.cluster.Hosts[3:6]
	key, targetKey := q.findKeyLedBy(intact[0]), q.findKeyLedBy(intact[1])
	source, target := q.findGroup(key), q.findGroup(targetKey)
	survivor, _ := q.loseDirectoryChanges(func(*simulation.Host) {
		q.handOver(key, targetKey)
		stopHosts(source, intact)
	})
	q.proposeRepairDelays(survivor, changeCount)
	q.restartHosts(intact...)
	q.observer = survivor
	return key, target
}

func (q *restartSequence) stopWithFlushedDirectory(_ kv.GroupID, hosts []*simulation.Host) {
	q.setRepairDelay(hosts[0], 3*time.Hour) // A changed setting flushes each cache.
	q.awaitDirectory(hosts...)
	for _, host := range hosts {
		host.Stop()
	}
}

func TestOutdatedDirectoryDoesNotUndoALostHandoverInACache(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, target := q.loseHandover(2, q.stopWithFlushedDirectory)
	q.runFor(stepTimeout)
	for _, host := range q.cluster.Hosts[3:6] {
		requireEqual(q.script, "group", host.GetNode().GetDirectory().FindGroup([]byte(key)), target)
	}
}

func TestRangeOfALostHandoverStaysReadable(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, _ := q.loseHandover(2, q.stopWithFlushedDirectory)
	q.runFor(stepTimeout)
	q.submitGet(key).requireRows(key + "=0")
}

func TestLostHandoverIsRegainedFromNodesThatNeverFlushedIt(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, _ := q.loseHandover(2, func(_ kv.GroupID, hosts []*simulation.Host) { crashHosts(hosts...) })
	q.runFor(stepTimeout)
	q.submitGet(key).requireRows(key + "=0")
	q.healFaults()
}

// Every 256th change is full. It would list the destroyed replicas again, whose log records have no checkpoint.
func TestFullDirectoryChangeAfterAnAbandonmentQuarantinesNoIntactNode(t *testing.T) {
	// One segment keeps those records beyond a checkpoint.
	q := startRestartSequenceWith(t, simulation.Config{Seed: *seed, NodeCount: 6, SegmentBytes: 4 << 20})
	defer q.cluster.Close()
	key, _ := q.loseHandover(256, func(source kv.GroupID, hosts []*simulation.Host) {
		q.editDirectory(func(next *directory.Directory) error { return next.RemoveGroup(source) })
		q.waitUntil("the replicas are destroyed", func() bool { return q.countEvents("replica_removed") == directory.ReplicaCount })
		q.stopWithFlushedDirectory(source, hosts)
	})
	q.awaitDirectory(q.cluster.Hosts[3:6]...)
	for _, host := range q.cluster.Hosts[3:6] {
		expectedID := host.GetID()
		host.Stop()
		q.restartHosts(host)
		requireEqual(q.script, "node_id", host.GetID(), expectedID)
	}
	q.healFaults()
	q.submitGet(key).requireRows(key + "=0")
}

func (s *script) listDirectoryAwaitedNodes(hosts ...*simulation.Host) (nodeIDs []uint32) {
	for _, host := range hosts {
		sample := &parakvv1.SampleNodeResponse{}
		s.requireSuccess(s.awaitCallback(func(done func(error)) { host.GetNode().AddWaitDetails(sample, func() { done(nil) }) }))
		nodeIDs = append(nodeIDs, sample.DirectoryAwaitedNodeIds...)
	}
	return nodeIDs
}

func TestAbandonmentOfTheAwaitedNodeResumesDirectoryChanges(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	survivor, awaited := s.loseDirectoryChanges(s.setRepairDelayTwice)
	survivors := s.cluster.Hosts[1:3]
	killHosts(survivors...)
	s.restartHosts(survivors...)
	// Garbage collection would otherwise miss a lost history hold.
	requireEqual(s, "is_refresh_refused", errors.Is(s.awaitCallback(survivor.GetNode().RefreshDirectory), control.ErrSystemGroupUnavailable), true)
	requireEqual(s, "awaited_node_ids", fmt.Sprint(s.listDirectoryAwaitedNodes(survivors...)), "[4]")
	s.abandonNode(survivor, awaited)
	s.setRepairDelay(survivor, 3*time.Hour)
	requireEqual(s, "awaited_node_count", len(s.listDirectoryAwaitedNodes(survivors...)), 0)
	awaited.Restart()
	s.waitUntil("the node is rejected", awaited.IsRejected)
	requireEqual(s, "repair_delay", survivor.GetNode().GetDirectory().Settings.RepairDelay, 3*time.Hour)
}

func TestAbandonmentBesideAServingSystemGroupWaitsForNoNode(t *testing.T) {
	g := startWaitingGroup(t, bob, absences["crashed"])
	crashHosts(g.rival)
	g.abandonAbsentNode()
	g.setRepairDelay(g.lagging, 3*time.Hour)
}

// hideAbandonments is a node.SendFilter.
func hideAbandonments(_ kv.NodeID, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Heartbeat:
		message.AbandonedNodes = nil
	case *wire.HeartbeatReply:
		message.AbandonedNodes = nil
	}
	return false
}

// A vote can overtake the heartbeat that carries the abandonment on which it relies.
func TestSystemGroupLeaderThatMissedAnAbandonmentCommitsNoChange(t *testing.T) {
	s := startRestartSequence(t, 4, *seed).script
	defer s.cluster.Close()
	abandoned, informed, uninformed := s.cluster.Hosts[3], s.cluster.Hosts[1], s.cluster.Hosts[0]
	killHosts(abandoned, s.cluster.Hosts[2])
	s.runFor(separationPeriod)
	informed.GetNode().SetSendFilter(hideAbandonments)
	s.abandonNode(informed, abandoned)
	requireEqual(s, "is_change_refused", errors.Is(s.proposeRepairDelay(uninformed, time.Hour), control.ErrSystemGroupUnavailable), true)
	informed.GetNode().SetSendFilter(nil)
	s.runFor(stepTimeout)
	s.setRepairDelay(uninformed, 2*time.Hour)
}

// An abandonment of the source's leader could otherwise lose the request of a finished handover.
func TestHandoverStartsOnlyOnceEveryVoterHasItsRequest(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	key, targetKey := q.findKeyLedBy(q.cluster.Hosts[3]), q.findKeyLedBy(q.cluster.Hosts[4])
	outdated := q.cluster.Hosts[5].GetNode()
	outdated.SetSendFilter(func(_ kv.NodeID, message wire.Message) bool { return message.GetKind() == wire.KindDirectoryRequest })
	q.requestHandover(key, q.findGroup(targetKey))
	q.runFor(time.Second)
	q.requireEventCount("handover_frozen", 0)
	outdated.SetSendFilter(nil)
	requireEqual(q.script, "group", q.awaitHandover(key), q.findGroup(targetKey))
}

func TestNodeFetchesTheDirectoryFromAPeerThatItDoesNotList(t *testing.T) {
	s := startRestartSequence(t, 3, *seed).script
	defer s.cluster.Close()
	outdated := s.cluster.Hosts[2]
	killHosts(outdated)
	s.joinHost(outdated.Zone)
	killHosts(s.cluster.Hosts[:2]...)
	outdated.Restart()
	s.awaitDirectory(outdated)
}
