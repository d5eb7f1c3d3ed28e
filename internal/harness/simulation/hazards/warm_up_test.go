package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestRestartedNodeIsSlowForClientsUntilItHasCaughtUp(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	requireEqual(s, "is_slow at the first start", follower.GetNode().IsSlowForClients(), false)
	crashHosts(follower)
	s.runFor(time.Second)
	s.commitBatch(makeTransfer(10)...)

	appends := s.holdMessages(messages{class: replication, key: bob, to: follower})
	s.restartHosts(follower)
	s.runFor(time.Second)
	requireEqual(s, "is_slow without its entries", follower.GetNode().IsSlowForClients(), true)
	appends.releaseMessages()
	s.waitUntil("the node has warmed up", func() bool { return !follower.GetNode().IsSlowForClients() })
}

func TestRestartedNodeTakesClientsWhileItLacksOnlyRows(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	s.openRowGap(lagging)
	s.waitUntil("the node has warmed up", func() bool { return !lagging.GetNode().IsSlowForClients() })
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, lagging).HasRowGaps, true)
}

func TestReturningSuccessorTakesTheLeaseOfAFailedNode(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	preferred, successor, last := s.getInitialMembers(bob)
	crashHosts(successor)
	s.fillGroup()
	rows := s.openRowGap(successor)
	crashHosts(preferred)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, last)
	rows.releaseMessages()
	s.waitUntil("the lease moves", func() bool { return s.awaitLeaseholder(bob).Host == successor })
}

func TestNodeIsSlowForClientsAfterAnAbsenceUntilItHasCaughtUp(t *testing.T) {
	for name, startAbsence := range map[string]func(*script, *simulation.Host) (end func()){
		"pause": func(_ *script, host *simulation.Host) func() {
			host.Pause()
			return host.Resume
		},
		"isolation": func(s *script, host *simulation.Host) func() { return s.cluster.Network.Isolate(host) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, follower, _ := s.getInitialMembers(bob)
			appends := s.holdMessages(messages{class: replication, key: bob, to: follower})
			endAbsence := startAbsence(s, follower)
			s.runFor(2 * time.Second)
			s.commitBatch(makeTransfer(10)...)
			endAbsence()
			s.runFor(time.Second)
			requireEqual(s, "is_slow without its entries", follower.GetNode().IsSlowForClients(), true)
			appends.releaseMessages()
			s.waitUntil("the node has warmed up", func() bool { return !follower.GetNode().IsSlowForClients() })
		})
	}
}

func TestShortPauseStartsNoWarmUp(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	follower.Pause()
	s.runFor(500 * time.Millisecond)
	follower.Resume()
	s.runFor(10 * time.Millisecond)
	requireEqual(s, "is_slow", follower.GetNode().IsSlowForClients(), false)
}

func TestJoinedNodeIsSlowForClientsUntilAllPeersRespond(t *testing.T) {
	const flushTime = 3 * time.Second
	s := startScript(t)
	systemLeader, err := s.cluster.FindLeaseholder(kv.SystemGroupID, stepTimeout)
	s.requireSuccess(err)
	leader := s.awaitLeaseholder(bob).Host
	requireEqual(s, "leads the system group", leader == systemLeader, false)
	leader.BackgroundDelay = flushTime
	joined := s.cluster.AddHost(s.coordinator.Zone)
	s.waitUntil("the node is ready", func() bool { return joined.GetNode() != nil && joined.GetNode().IsReady() })
	s.runFor(flushTime / 3)
	requireEqual(s, "is listed by the leaseholder", leader.GetNode().GetDirectory().FindNode(joined.GetID()) != nil, false)
	requireEqual(s, "is_slow", joined.GetNode().IsSlowForClients(), true)

	leader.BackgroundDelay = 0
	s.waitUntil("the node has warmed up", func() bool { return !joined.GetNode().IsSlowForClients() })
	credit := s.submitBatch(joined, makeAdd(bob, 10))
	credit.requireCommit()
	requireBelow(s, "commit_latency", credit.Completed-credit.Submitted, 20*time.Millisecond)
}
