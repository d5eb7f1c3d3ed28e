package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// checkAddOrder commits two adds to bob in turn. The first one's Prepare reaches bob's group after prepareDelay. Then the clocks of
// alice's group gain clockStep, which reaches bob's group only through the coordinator, and only until it responds.
func (s *script) checkAddOrder(prepareDelay time.Duration) error {
	const clockStep = 50 * time.Millisecond
	s.setWallClockOffsets(-time.Hour)
	s.submitBatch(s.coordinator, makeTransfer(1)...).requireCommit()
	s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit()
	s.awaitLockCount(bob, 0)
	alicePrepares, bobPrepares := s.holdMessages(messages{class: prepares, key: alice}), s.holdMessages(messages{class: prepares, key: bob})
	s.holdMessages(messages{class: resolutions, key: bob})
	first := s.submitBatch(s.coordinator, makePut(alice, "1"), makeAdd(bob, 1000))
	s.runFor(prepareDelay)
	bobPrepares.releaseMessages()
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
	s.requireSuccess(s.checkAddOrder(0))
}

func TestAddsOnOneKeyKeepTheirOrderIfADelayHidesTheClockStep(t *testing.T) {
	s := startScript(t)
	testcheck.ExpectFailure(t, "Two adds on one key can commit against their order in real time", s.checkAddOrder(60*time.Millisecond))
}
