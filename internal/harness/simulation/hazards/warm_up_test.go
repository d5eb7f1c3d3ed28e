package hazards

import (
	"testing"
	"time"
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
