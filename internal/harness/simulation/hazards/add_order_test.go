package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// checkAddOrder commits two adds to bob in turn. submitFirst must also write alice. After its add, the clocks of alice's group
// gain clockStep, which reaches bob's group only through the coordinator, and only until it responds.
func (s *script) checkAddOrder(submitFirst func() call) error {
	const clockStep = 50 * time.Millisecond
	s.setWallClockOffsets(-time.Hour)
	s.submitBatch(s.coordinator, makeTransfer(1)...).requireCommit()
	s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit()
	s.awaitLockCount(bob, 0)
	alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
	first := submitFirst()
	s.holdMessages(messages{class: resolutions, key: bob})
	s.awaitLockCount(bob, 1)

	hosts := s.cluster.Hosts
	laggingHosts := []*simulation.Host{hosts[3], hosts[4], hosts[5], s.rival, s.observer}
	s.blockLinks(hosts[:3], laggingHosts)
	s.freezeHosts(clockStep, hosts[3:])
	alicePrepares.releaseMessages()
	for !first.IsDone() {
		s.runFor(10 * time.Microsecond)
	}
	s.coordinator.Pause()
	s.blockLinks([]*simulation.Host{s.coordinator}, laggingHosts)
	firstTimestamp := first.requireCommit()
	if secondTimestamp := s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit(); secondTimestamp < firstTimestamp {
		return fmt.Errorf("the second add committed %v below the first, expected above", firstTimestamp.Sub(secondTimestamp))
	}
	return nil
}

func TestAddsOnOneKeyKeepTheirOrderAfterAClockStep(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkAddOrder(func() call { return s.submitBatch(s.coordinator, makeTransfer(1)...).call }))
}

func TestAddsOnOneKeyKeepTheirOrderIfADelayHidesTheClockStep(t *testing.T) {
	s := startScript(t)
	testcheck.ExpectFailure(t, "Two adds on one key can commit against their order in real time", s.checkAddOrder(func() call {
		delayed := s.holdMessages(messages{class: prepares, key: bob})
		first := s.submitBatch(s.coordinator, makeTransfer(1)...)
		s.runFor(60 * time.Millisecond)
		delayed.releaseMessages()
		return first.call
	}))
}

func TestAddsOnOneKeyKeepTheirOrderAfterALockWaitAndAClockStep(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkAddOrder(func() call {
		holder := s.beginTransaction(s.observer, bob)
		makeGetStep(true, bob)(holder).awaitSuccess()
		first := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 1))
		s.runFor(60 * time.Millisecond)
		holder.submitRollback().awaitSuccess()
		s.runFor(20 * time.Millisecond)
		return first.submitCommit(makePut(alice, "1")).call
	}))
}
