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
