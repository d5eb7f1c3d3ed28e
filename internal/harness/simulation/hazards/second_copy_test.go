package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var smallRetainedLog = simulation.Config{RetainedLogBytes: 16 << 10, CheckpointLogBytes: smallLogs.CheckpointLogBytes, SegmentBytes: smallLogs.SegmentBytes}

// fillLogOnlyReplica commits bob=110 without the absent voter, and rows that exceed the retained log and the checkpoint interval.
func (s *script) fillLogOnlyReplica() (leader, logOnlyHost, absent *simulation.Host) {
	s.Helper()
	leader, logOnlyHost, absent = s.getInitialMembers(bob)
	killHosts(absent)
	s.loseRows(logOnlyHost)
	s.commitBatch(append(makePuts(bob, fillRowCount, strings.Repeat("v", 2000)), makeAdd(bob, 10))...)
	s.runFor(time.Second)
	return leader, logOnlyHost, absent
}

func TestLogOnlyReplicaKeepsTheEntriesThatAVoterLacks(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallRetainedLog)
			leader, logOnlyHost, absent := s.fillLogOnlyReplica()
			if s.requireEvent("log_truncated"); isRestarted {
				killHosts(logOnlyHost)
			}
			crashHosts(leader)
			s.restartHosts(logOnlyHost, absent)
			requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, absent)
			s.requireBalances(100, 110)
			s.restartHosts(leader)
			s.awaitNewNodeID(logOnlyHost)
		})
	}
}

func (s *script) awaitNewNodeID(host *simulation.Host) {
	s.Helper()
	s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return int(host.GetID()) > len(s.cluster.Hosts) }))
}

func TestFullLogOnlyReplicaStopsWritesUntilTheGroupHasAnotherCopy(t *testing.T) {
	for name, endAbsence := range map[string]func(*simulation.Host){"return": (*simulation.Host).Restart, "repair": (*simulation.Host).Destroy} {
		t.Run(name, func(t *testing.T) {
			config := smallRetainedLog
			config.Settings.RepairDelay = stepTimeout
			s := startScriptWith(t, config)
			_, logOnlyHost, absent := s.fillLogOnlyReplica()
			refusal := s.submitBatch(s.coordinator, makeTransfer(10)...).requireError(reasonUnavailable)
			requireEqual(s, "names_absent_node", strings.Contains(refusal.Message, fmt.Sprintf("node %d", absent.GetID())), true)
			s.requireBalances(100, 110)
			endAbsence(absent)
			s.awaitNewNodeID(logOnlyHost)
			s.commitBatch(makeTransfer(10)...)
			s.requireBalances(90, 120)
		})
	}
}

// The new voter falls a snapshot behind within the joint configuration.
func TestOutgoingVoterStaysBesideALogOnlyReplica(t *testing.T) {
	for name, isNewVoterLost := range map[string]bool{"rows arrive": false, "new voter is lost": true} {
		t.Run(name, func(t *testing.T) {
			config := smallLogs
			config.Settings.RepairDelay = stepTimeout
			s := startScriptWith(t, config)
			leader, _, logOnlyHost := s.getInitialMembers(bob)
			jointEntry := s.holdMessages(messages{class: matchMembershipChange(raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode), key: bob})
			s.listReplica(s.rival)
			jointEntry.awaitMessage()
			lag := s.holdMessages(messages{class: replication, key: bob, to: s.rival})
			s.loseRows(logOnlyHost)
			jointEntry.dropMessages()
			s.commitLargeValue("bobby")
			rows := s.holdMessages(messages{class: snapshotRows, key: bob, to: s.rival})
			lag.dropMessages()
			rows.awaitMessage()
			s.runFor(quietPeriod)
			requireEqual(s, "is_joint", len(s.inspectReplica(bob, leader).Outgoing) > 0, true)

			if isNewVoterLost {
				s.rival.Destroy()
			}
			rows.releaseMessages()
			s.awaitNewNodeID(logOnlyHost)
		})
	}
}

func TestRepeatedRefusalsAddNothingToAFullLogOnlyReplica(t *testing.T) {
	s := startScriptWith(t, smallRetainedLog)
	_, logOnlyHost, _ := s.fillLogOnlyReplica()
	refuseWrites := func() uint64 {
		for range 10 {
			s.submitBatch(s.coordinator, makeAdd(bob, 1)).requireError(reasonUnavailable)
			s.runFor(50 * time.Millisecond)
		}
		return s.inspectReplica(bob, logOnlyHost).LastIndex
	}
	lastIndex := refuseWrites()
	requireEqual(s, "last_index", refuseWrites(), lastIndex)
}

// The replay of its log fills the budget, and the group is idle.
func TestRestartedLogOnlyFollowerLearnsWhichEntriesAllVotersHave(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallRetainedLog.RetainedLogBytes})
	absent, first, second := s.getInitialMembers(bob)
	s.commitBatch(makePuts(bob, fillRowCount, strings.Repeat("v", 2000))...)
	for range 3 {
		s.runFor(quietPeriod)
		s.commitBatch(makeAdd(bob, 1))
	}
	killHosts(absent)
	s.runFor(time.Second)
	leader := s.awaitLeaseholder(bob).Host
	if leader == first {
		first = second
	}
	// The messages that follow a restart may all be sent before the leader knows that the rows are lost.
	endRewrite := s.rewriteMessages(leader, func(body wire.Message) {
		if message, isRaft := body.(*wire.Raft); isRaft {
			message.MatchedIndex = 0
		}
	})
	// A reported lag would cause heartbeats too.
	s.rewriteMessages(first, func(body wire.Message) {
		if message, isRaft := body.(*wire.Raft); isRaft {
			message.Lag = wire.LagNone
		}
	})
	s.loseRows(first)
	s.runFor(2 * time.Second)
	endRewrite()
	s.runFor(time.Second)
	s.commitBatch(makeAdd(bob, 1))
}

func TestLogOnlyReplicaKeepsAnEntryThatItsLeaderHasNotSynced(t *testing.T) {
	s := startScript(t)
	leader, logOnlyHost, _ := s.getInitialMembers(bob)
	s.holdMessages(messages{class: matchKinds(wire.KindReplacementApproval)})
	s.loseRows(logOnlyHost)
	s.runFor(2 * time.Second)
	syncedIndex := s.inspectReplica(bob, leader).LastIndex
	releases := s.recordMessages(messages{key: bob, to: logOnlyHost, class: func(body wire.Message) bool {
		message, isRaft := body.(*wire.Raft)
		return isRaft && message.MatchedIndex > syncedIndex
	}})
	s.stallDisk(leader)
	for _, key := range []string{"bob/1", "bob/2", "bob/3"} {
		s.submitBatch(s.coordinator, makePut(key, "value"))
		s.runFor(30 * time.Millisecond)
	}
	requireEqual(s, "release_count", releases.countMessages(), 0)
}

func TestMatchedIndexOfAStoppedVoterSurvivesTwoElections(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallRetainedLog.RetainedLogBytes})
	s.commitBatch(makePuts(bob, fillRowCount, strings.Repeat("v", 2000))...)
	for range 3 {
		s.runFor(quietPeriod)
		s.commitBatch(makeAdd(bob, 1))
	}
	killHosts(s.awaitLeaseholder(bob).Host)
	s.runFor(time.Second)
	s.commitBatch(makeAdd(bob, 1))
	s.loseRows(s.awaitLeaseholder(bob).Host)
	s.runFor(time.Second)
	s.commitBatch(makeAdd(bob, 1))
}
