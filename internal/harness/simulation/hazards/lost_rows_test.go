package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// loseRows restarts the hosts as log-only replicas. countReplaced returns how many have given up their ID.
func (s *script) loseRows(hosts ...*simulation.Host) (countReplaced func() int) {
	for _, host := range hosts {
		host.LoseRows()
	}
	s.restartHosts(hosts...)
	return func() (count int) {
		for _, host := range hosts {
			if id := int(host.GetID()); id == 0 || id > len(s.cluster.Hosts) {
				count++
			}
		}
		return count
	}
}

func (s *script) awaitReplacements(countReplaced func() int, expected int) {
	s.Helper()
	s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return countReplaced() == expected }))
	s.waitUntilConverged()
}

func TestTwoLogOnlyReplicasAreReplacedInTurn(t *testing.T) {
	for _, key := range []string{alice, bob} {
		t.Run(key, func(t *testing.T) {
			s := startScript(t)
			leader, follower, intact := s.getInitialMembers(key)
			countReplaced := s.loseRows(leader, follower)
			requireEqual(s, "leaseholder", s.awaitLeaseholder(key).Host, intact)
			s.commitBatch(makeTransfer(10)...)
			s.awaitReplacements(countReplaced, 2)
			crashHosts(intact)
			s.requireBalances(90, 110)
		})
	}
}

func TestLogOnlyNodeRespondsToItsCommitsBeforeItReplacesItself(t *testing.T) {
	s := startScript(t)
	logOnlyHost, _, _ := s.getInitialMembers(carol)
	countReplaced := s.loseRows(logOnlyHost)
	s.waitUntil("the node accepts requests", func() bool { return logOnlyHost.GetNode() != nil && logOnlyHost.GetNode().IsReady() })
	heldPrepares := s.holdMessages(messages{class: prepares, key: bob})
	transfer := s.createTransaction(logOnlyHost, alice, time.Minute).submitBatch(makeTransfer(10)...)
	heldPrepares.awaitMessage()
	s.runFor(3 * time.Second)
	requireEqual(s, "replaced_count", countReplaced(), 0)
	s.submitBatch(logOnlyHost, makePut(audit, "1")).requireError(reasonUnavailable)
	heldPrepares.releaseMessages()
	transfer.requireCommit()
	s.awaitReplacements(countReplaced, 1)
	s.requireBalances(90, 110)
}

func TestLogOnlyReplicaVotesWhileAnotherVoterIsDown(t *testing.T) {
	s := startScript(t)
	logOnlyReplica, _, _ := s.getInitialMembers(bob)
	countReplaced := s.loseRows(logOnlyReplica)
	leaseholder := s.awaitLeaseholder(bob).Host
	for _, host := range s.cluster.Hosts {
		if host.Zone != logOnlyReplica.Zone && host.Zone != leaseholder.Zone {
			crashHosts(host)
		}
	}
	s.runFor(10 * time.Second)
	s.commitBatch(makeTransfer(10)...)
	requireEqual(s, "replaced_count", countReplaced(), 0)
	s.restartHosts(s.cluster.Hosts...)
	s.awaitReplacements(countReplaced, 1)
	s.requireBalances(90, 110)
}

func TestLogOnlyReplicaWithTheLongestLogPassesItsEntriesOn(t *testing.T) {
	s := startScript(t)
	leader, follower, lagging := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makeAdd(bob, 10))
	countReplaced := s.loseRows(leader, follower)
	s.submitGet(bob).requireError(reasonUnavailable)
	requireEqual(s, "replaced_count", countReplaced(), 0)
	s.restartHosts(lagging)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, lagging)
	s.runFor(quietPeriod) // The observer's next probe ends the outage that it has seen.
	s.requireBalances(100, 110)
	s.awaitReplacements(countReplaced, 2)
}

func TestLogOnlyReplicaKeepsItsLogThroughCollectionPeriods(t *testing.T) {
	s := startScriptWithShortRetention(t)
	leader, follower, lagging := s.getInitialMembers(bob)
	s.awaitEvent("garbage_collection_finished")
	s.runFor(quietPeriod) // The round ends on all nodes.
	crashHosts(lagging)
	s.commitBatch(makeAdd(bob, 10))
	countReplaced := s.loseRows(leader, follower)
	s.runFor(3 * shortRetention)
	crashHosts(leader, follower)
	s.restartHosts(leader, follower, lagging)
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 110)
	s.awaitReplacements(countReplaced, 2)
}

// Only a snapshot tells the stale voter that its last entry is committed, and the other voter's gap ends with that entry.
func TestLogOnlyReplicaPassesTheLeadershipToAVoterWithRowGaps(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, incomplete, stale := s.getInitialMembers(bob)
	crashHosts(incomplete)
	s.fillGroup()
	s.runFor(quietPeriod)
	s.commitBatch(makeAdd(bob, 1))
	entries := s.holdMessages(messages{class: replication, key: bob, from: leader, to: stale})
	rows := s.openRowGap(incomplete)
	s.runFor(time.Second)
	requireBelow(s, "applied_index", s.inspectReplica(bob, stale).AppliedIndex, s.inspectReplica(bob, stale).LastIndex)
	s.commitBatch(makeAdd(bob, 10))
	for range 4 {
		s.commitLargeValue("bobby")
	}
	// The log-only replica then has the longest log, and wins the election.
	crashHosts(incomplete)
	entries.dropMessages()
	rows.dropMessages()
	countReplaced := s.loseRows(leader)
	s.runFor(stepTimeout)
	s.restartHosts(incomplete)

	s.awaitReplacements(countReplaced, 1)
	s.requireBalances(100, 111)
}

func TestLogOnlyReplicaVotesWhileAnotherVoterIsDrained(t *testing.T) {
	s := startScript(t)
	_, logOnlyHost, drained := s.getInitialMembers(bob)
	s.drainHost(drained)
	countReplaced := s.loseRows(logOnlyHost)
	s.runFor(10 * time.Second)
	requireEqual(s, "replaced_count", countReplaced(), 0)
	crashHosts(drained)
	s.runFor(quietPeriod)
	s.commitBatch(makeTransfer(10)...)
	s.restartHosts(drained)
	s.awaitReplacements(countReplaced, 1)
	s.requireBalances(90, 110)
}
