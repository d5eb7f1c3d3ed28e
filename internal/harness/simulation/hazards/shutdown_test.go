package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// shutDownHosts returns the time until all hosts have stopped, which they do within a minute only if they are idle.
func (s *script) shutDownHosts(hosts ...*simulation.Host) time.Duration {
	s.Helper()
	startedAt := s.cluster.Now()
	for _, host := range hosts {
		host.ShutDown(time.Minute)
	}
	for _, host := range hosts {
		s.waitUntil("the node has stopped", func() bool { return host.GetNode() == nil })
	}
	return s.cluster.Now() - startedAt
}

func TestShutdownTransfersTheLeaseBeforeTheNodeExits(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	requireBelow(s, "shutdown_time", s.shutDownHosts(leader), 50*time.Millisecond)
	s.submitGet(bob).requireRows("bob=100")
	s.requireEvent("lease_transfer_started")
	s.requireEventCount("election_started", 0)
}

func TestShutdownWaitsForAnOpenTransactionAndItsResolution(t *testing.T) {
	s := startScript(t)
	transaction := s.beginTransaction(s.coordinator, alice)
	transaction.submitWrites(makeTransfer(10)...).awaitResponse()
	s.coordinator.ShutDown(time.Minute)
	s.runFor(quietPeriod)
	transaction.submitCommit().requireCommit()
	s.waitUntil("the node has stopped", func() bool { return s.coordinator.GetNode() == nil })
	s.submitGet(alice, bob).requireRows("alice=90 bob=110")
	s.requireEventCount("recovery_started", 0)
}

func TestShutdownOfAllNodesWaitsForNoSuccessor(t *testing.T) {
	s := startScript(t)
	requireBelow(s, "shutdown_time", s.shutDownHosts(s.cluster.Hosts...), 100*time.Millisecond)
	s.restartHosts(s.cluster.Hosts...)
	s.waitUntilConverged()
	s.submitGet(bob).requireRows("bob=100")
}

func TestLeaseReturnsAfterTheRestartOfANodeThatWasShutDown(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.shutDownHosts(leader)
	s.restartHosts(leader)
	s.waitUntil("the lease has returned", func() bool { return s.awaitLeaseholder(bob).Host == leader })
}
