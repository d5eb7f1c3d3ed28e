package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node"
	"go.etcd.io/raft/v3/raftpb"
)

// describeObstacle returns why the host's node is not ready, or an empty string.
func (s *script) describeObstacle(host *simulation.Host) (obstacle string) {
	s.Helper()
	s.waitUntil(host.String()+" runs", func() bool { return host.GetNode() != nil })
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		host.GetNode().CollectReadiness(func(readiness node.Readiness) { obstacle = readiness.DescribeObstacle(); done(nil) })
	}))
	return obstacle
}

func (s *script) requireObstacle(host *simulation.Host, expected string) {
	s.Helper()
	if obstacle := s.describeObstacle(host); !strings.Contains(obstacle, expected) {
		s.Fatalf("%v has obstacle=%q, expected %q", host, obstacle, expected)
	}
}

func TestWaitingGroupNamesTheAwaitedNodeToOperatorsAndClients(t *testing.T) {
	g := startWaitingGroup(t, bob, absences["crashed"])
	g.requireObstacle(g.faulty, fmt.Sprintf("wait for the unreachable node_ids=[%d]", g.absent.GetID()))
	startedAt := g.cluster.Now()
	failure := g.submitBatch(g.rival, makeAdd(alice, 1), makeAdd(bob, 1)).awaitResponse().GetError()
	if expected := fmt.Sprintf("waits for the unreachable node %d", g.absent.GetID()); failure.GetReason() != reasonUnavailable || !strings.Contains(failure.GetMessage(), expected) {
		t.Fatalf("error=%v, expected an unavailable group that %s", failure, expected)
	}
	requireBelow(g.script, "response_delay", g.cluster.Now()-startedAt, time.Second)
	g.endAbsence()
}

// A peer is stopped as soon as the node reports readiness.
func TestNodeIsReadyOnlyOnceAPeerMayBeStopped(t *testing.T) {
	for name, stop := range map[string]func(*simulation.Host){
		"process crash": func(host *simulation.Host) { host.Crash(simulation.CrashProcess) },
		"power loss":    crashHost,
		"empty disk":    (*simulation.Host).Wipe,
	} {
		for _, config := range []simulation.Config{{}, smallLogs} {
			t.Run(fmt.Sprintf("%s/retained_log_bytes=%d", name, config.RetainedLogBytes), func(t *testing.T) {
				s := startScriptWith(t, config)
				leader, restarted, _ := s.getInitialMembers(bob)
				stop(restarted)
				s.fillGroup()
				s.commitBatch(makeAdd(bob, 1))
				leaderEnd := s.inspectReplica(bob, leader).LastIndex
				held := []*capture{s.holdMessages(messages{class: appends, to: restarted}), s.holdMessages(messages{class: snapshotChunks, to: restarted})}
				s.restartHosts(restarted)
				for range 20 {
					if s.runFor(100 * time.Millisecond); s.describeObstacle(restarted) == "" {
						t.Fatal("the node is ready without the entries of its groups")
					}
				}
				for _, c := range held {
					c.releaseMessages()
				}
				s.waitUntil("the node is ready", func() bool { return s.describeObstacle(restarted) == "" })
				if replica := s.inspectReplica(bob, restarted); replica.ID != 0 {
					requireBelow(s, "leader_last_index", leaderEnd, replica.LastIndex+1)
				}
				crashHosts(leader)
				s.commitBatch(makeAdd(bob, 1))
			})
		}
	}
}

func TestNodeIsNotReadyWhileItFetchesTheRowsOfASnapshot(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	_, restarted, _ := s.getInitialMembers(bob)
	restarted.Crash(simulation.CrashProcess)
	s.fillGroup()
	rows := s.holdMessages(messages{class: snapshotRows, to: restarted})
	s.restartHosts(restarted)
	s.runFor(2 * time.Second)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, restarted).HasRowGaps, true)
	s.requireObstacle(restarted, "have not caught up")
	rows.releaseMessages()
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(restarted) == "" })
}

// The groups still list the second node at the address when the third one starts.
func TestTwiceWipedNodeIsNotReadyBeforeItHasReplicas(t *testing.T) {
	s := startRestartSequence(t, 3, *seed).script
	defer s.cluster.Close()
	s.latestHeaders, s.cluster.Network.Interceptor = map[kv.NodeID]wire.FrameHeader{}, s.interceptFrame
	wiped := s.cluster.Hosts[1]
	s.holdMessages(messages{class: snapshotOffers})
	wiped.Wipe()
	s.restartHosts(wiped)
	s.waitUntil("the second node is listed", func() bool {
		return s.cluster.GetLatestDirectory().Groups[s.findGroup(bob)].FindReplica(wiped.GetID()) != 0
	})
	s.runFor(time.Second)
	s.holdMessages(messages{class: matchKinds(wire.KindNodeReport)})
	wiped.Wipe()
	s.restartHosts(wiped)
	s.requireObstacle(wiped, "have not caught up")
}

func TestEmptiedNodeIsNotReadyWhileItsReplicasAreRebuiltOnAnother(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	_, emptied, _ := s.getInitialMembers(bob)
	offers := s.holdMessages(messages{class: snapshotOffers})
	emptied.Wipe()
	s.awaitLearner(nil)
	s.restartHosts(emptied)
	s.requireObstacle(emptied, "have not caught up")
	offers.releaseMessages()
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(emptied) == "" })
}

func TestEmptiedNodeGetsItsReplicasBackAfterASlowStart(t *testing.T) {
	q := startRestartSequence(t, 6, *seed)
	defer q.cluster.Close()
	emptied := q.cluster.Hosts[4]
	key := q.findKeyLedBy(emptied)
	emptied.Wipe()
	q.latestHeaders, q.cluster.Network.Interceptor = map[kv.NodeID]wire.FrameHeader{}, q.interceptFrame
	held := q.holdMessages(messages{class: heartbeats, from: emptied})
	emptied.Restart()
	held.awaitMessage()
	q.runFor(1500 * time.Millisecond)
	q.healFaults()
	requireEqual(q.script, "is_voter", containsHost(q.awaitLeaseholder(key).Voters, emptied.GetID()), true)
}

func TestNodeIsReadyWithoutTheReplicasOfAPredecessorInAnotherZone(t *testing.T) {
	s := startRestartSequence(t, 3, *seed).script
	defer s.cluster.Close()
	moved := s.cluster.Hosts[1]
	moved.Wipe()
	moved.Zone = s.cluster.Hosts[2].Zone
	s.restartHosts(moved)
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(moved) == "" })
}

// If a peer of such a node stopped, their groups would refuse puts and adds.
func TestNodeIsNotReadyWhileItsDiskIsFull(t *testing.T) {
	for _, freeBytes := range []uint64{simulation.FullDiskFreeBytes, simulation.ExhaustedDiskFreeBytes} {
		t.Run(fmt.Sprint("free_bytes=", freeBytes), func(t *testing.T) {
			s := startScript(t)
			leader, full, _ := s.getInitialMembers(bob)
			s.setFreeDiskBytes(freeBytes, full)
			s.commitBatch(makeAdd(bob, 1))
			s.requireObstacle(full, "disk is nearly full")
			requireEqual(s, "obstacle of the peer", s.describeObstacle(leader), "")

			s.setFreeDiskBytes(0, full)
			s.waitUntil("the node is ready", func() bool { return s.describeObstacle(full) == "" })
			crashHosts(leader)
			s.commitBatch(makeAdd(bob, 1))
		})
	}
}

func TestFollowerThatIsSuspendedForABacklogIsNotReady(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	endBacklog := s.reportBacklog(follower)
	s.commitBatch(makeAdd(bob, 1))
	s.runFor(2 * time.Second)
	requireBelow(s, "last_index", s.inspectReplica(bob, follower).LastIndex, s.awaitLeaseholder(bob).LastIndex)
	s.requireObstacle(follower, "have not caught up")

	entries := s.holdMessages(messages{class: matchRaftType(raftpb.MsgApp), key: bob, to: follower})
	endBacklog()
	s.runFor(time.Second)
	s.requireObstacle(follower, "have not caught up")
	entries.releaseMessages()
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(follower) == "" })
}

func TestLogOnlyNodeIsNotReadyUntilItIsRebuilt(t *testing.T) {
	s := startScript(t)
	_, logOnly, _ := s.getInitialMembers(bob)
	approvals := s.holdMessages(messages{class: matchKinds(wire.KindReplacementApproval)})
	countReplaced := s.loseRows(logOnly)
	s.runFor(3 * time.Second)
	requireEqual(s, "replaced_count", countReplaced(), 0)
	s.requireObstacle(logOnly, "has lost its rows")
	approvals.releaseMessages()
	s.awaitReplacements(countReplaced, 1)
	s.waitUntil("the node is ready", func() bool { return s.describeObstacle(logOnly) == "" })
}
