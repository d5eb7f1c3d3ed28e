package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leaseholder loses its links to all replicas of the transfer's other group, and keeps its lease.
func TestRecoveryCrossesAPartitionBetweenALeaseholderAndAWholeGroup(t *testing.T) {
	for partitionedKey, otherKey := range map[string]string{alice: bob, bob: alice} {
		for _, lostKey := range []string{"", alice, bob} {
			t.Run(fmt.Sprintf("partitioned=%s lost_prepare=%s", partitionedKey, lostKey), func(t *testing.T) {
				s := startScript(t)
				lost := messages{class: prepareBatches, key: lostKey}
				if lostKey == "" {
					lost = messages{class: matchKinds(wire.KindDecide)}
				}
				held := s.holdMessages(lost)
				s.submitBatch(s.coordinator, makeTransfer(10)...)
				held.awaitMessage()
				s.runFor(20 * time.Millisecond)
				leaseholder := s.awaitLeaseholder(partitionedKey).Host
				first, second, third := s.getInitialMembers(otherKey)
				s.partitionHost(leaseholder, first, second, third)
				crashHosts(s.coordinator)
				held.dropMessages()

				read := s.submitGet(alice, bob)
				read.awaitSuccess()
				requireBelow(s, "latency", read.Completed-read.Submitted, time.Second)
				if lostKey == "" {
					s.requireBalances(90, 110)
				} else {
					s.requireBalances(100, 100)
				}
				s.submitBatch(s.rival, makePut(alice, "1"), makePut(bob, "1")).requireCommit()
				requireEqual(s, "leaseholder", s.awaitLeaseholder(partitionedKey).Host, leaseholder)
			})
		}
	}
}

func TestRecoveryCrossesAPartitionBetweenTwoWholeGroups(t *testing.T) {
	for _, lostKey := range []string{alice, bob} {
		t.Run("lost_prepare="+lostKey, func(t *testing.T) {
			s := startScript(t)
			held := s.holdMessages(messages{class: prepareBatches, key: lostKey})
			s.submitBatch(s.coordinator, makeTransfer(10)...)
			held.awaitMessage()
			s.runFor(20 * time.Millisecond)
			s.blockLinks(s.cluster.Hosts[:3], s.cluster.Hosts[3:6])
			crashHosts(s.coordinator)
			held.dropMessages()
			read := s.submitGet(alice, bob)
			read.awaitSuccess()
			requireBelow(s, "latency", read.Completed-read.Submitted, time.Second)
			s.requireBalances(100, 100)
		})
	}
}

func TestCoordinatorThatIsCutOffFromOneGroupLeavesItsLocksToRecovery(t *testing.T) {
	for partitionedKey, otherKey := range map[string]string{alice: bob, bob: alice} {
		t.Run("partitioned="+partitionedKey, func(t *testing.T) {
			s := startScript(t)
			held := s.holdMessages(messages{class: prepareBatches, key: partitionedKey})
			s.submitBatch(s.coordinator, makeTransfer(10)...)
			held.awaitMessage()
			s.awaitLockCount(otherKey, 1)
			first, second, third := s.getInitialMembers(partitionedKey)
			s.partitionHost(s.coordinator, first, second, third)
			held.dropMessages()
			put := s.submitBatch(s.rival, makePut(otherKey, "100"))
			put.requireCommit()
			requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
			s.requireBalances(100, 100)
		})
	}
}

func TestFollowerOfADeposedLeaderIsNoRelay(t *testing.T) {
	s := startScript(t)
	successor, deposed, follower := s.getInitialMembers(alice)
	s.transferLease(alice, deposed)
	s.commitBatch(makePut(alice, "100"))
	s.partitionHost(s.coordinator, deposed, successor)
	s.partitionHost(successor, follower)
	s.transferLease(alice, successor)
	s.runFor(2 * time.Second)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.runFor(time.Second)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(alice).Host, successor)
	read := s.submitGet(bob)
	read.awaitSuccess()
	requireBelow(s, "latency", read.Completed-read.Submitted, quietPeriod)
	transfer.requireError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
	requireBelow(s, "latency", transfer.Completed-transfer.Submitted, 2*time.Second)
}

func TestOpenTransactionOfACutOffCoordinatorLosesItsLocksWithinASecond(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	first, second, third := s.getInitialMembers(bob)
	s.partitionHost(s.coordinator, first, second, third)
	read := open.submitGet(bob)
	put := s.submitBatch(s.rival, makePut(alice, "100"))
	put.requireCommit()
	requireBelow(s, "put_latency", put.Completed-put.Submitted, time.Second)
	read.requireError(reasonUnavailable)
}

func TestOpenTransactionOutlastsAShortPartitionOfItsCoordinator(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	first, second, third := s.getInitialMembers(bob)
	unblockLinks := s.cluster.Network.Block([]*simulation.Host{s.coordinator}, []*simulation.Host{first, second, third})
	read := open.submitGet(bob)
	s.runFor(600 * time.Millisecond)
	unblockLinks()
	read.requireRows("bob=100")
	open.submitCommit().requireCommit()
}

// With a wait of its own, each retry would keep the key locked until the next one has locked it too.
func TestRetryOnACutOffCoordinatorLosesItsLocksAtOnce(t *testing.T) {
	s := startScript(t)
	first, second, third := s.getInitialMembers(bob)
	s.partitionHost(s.coordinator, first, second, third)
	for _, maxLatency := range []time.Duration{time.Second, 50 * time.Millisecond} {
		read := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(alice, 1)).submitGet(bob)
		read.requireError(reasonUnavailable)
		s.awaitLockCount(alice, 0)
		requireBelow(s, "lock_duration", s.cluster.Now()-read.Submitted, maxLatency)
	}
}
