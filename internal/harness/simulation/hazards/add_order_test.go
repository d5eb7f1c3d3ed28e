package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const failoverClockStep = 50 * time.Millisecond

func (s *script) checkAddOrder(submitFirst func() call) error {
	return s.checkAddOrderWith(failoverClockStep, s.cluster.Hosts[3:], submitFirst, nil)
}

// checkAddOrderWith commits two adds to bob in turn. submitFirst must also write alice. After its add, the clocks of alice's group
// gain clockStep on those of frozenHosts. That reaches bob's group only through the coordinator, and only until it responds.
// queryOutcome, if set, replaces the response to the commit.
func (s *script) checkAddOrderWith(clockStep time.Duration, frozenHosts []*simulation.Host, submitFirst, queryOutcome func() call) error {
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
	s.freezeHosts(clockStep, frozenHosts)
	alicePrepares.releaseMessages()
	getTimestamp := call.requireCommit
	if queryOutcome != nil {
		s.awaitLockCount(alice, 1)
		first, getTimestamp = queryOutcome(), func(query call) hlc.Timestamp { return query.requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED) }
	}
	for !first.IsDone() {
		s.runFor(10 * time.Microsecond)
	}
	s.coordinator.Pause()
	s.blockLinks([]*simulation.Host{s.coordinator}, laggingHosts)
	firstTimestamp := getTimestamp(first)
	if secondTimestamp := s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit(); secondTimestamp < firstTimestamp {
		return fmt.Errorf("the second add committed %v below the first, expected above", firstTimestamp.Sub(secondTimestamp))
	}
	return nil
}

func TestAddsOnOneKeyKeepTheirOrderAfterAClockStep(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkAddOrder(func() call { return s.submitBatch(s.coordinator, makeTransfer(1)...).call }))
}

func (s *script) submitTransferWithDelayedAdd() call {
	delayed := s.holdMessages(messages{class: prepares, key: bob})
	first := s.submitBatch(s.coordinator, makeTransfer(1)...)
	s.runFor(60 * time.Millisecond)
	delayed.releaseMessages()
	return first.call
}

// The shorter steps end with a wait, and the longer ones with a round trip.
func TestAddsOnOneKeyKeepTheirOrderIfADelayHidesTheClockStep(t *testing.T) {
	for _, clockStep := range []time.Duration{6 * time.Millisecond, 8 * time.Millisecond, 15 * time.Millisecond, failoverClockStep} {
		t.Run(clockStep.String(), func(t *testing.T) {
			s := startScript(t)
			s.requireSuccess(s.checkAddOrderWith(clockStep, s.cluster.Hosts[3:], s.submitTransferWithDelayedAdd, nil))
		})
	}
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

func TestAddsOnOneKeyKeepTheirOrderAfterTheLockWaitOfAStagedCommit(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkAddOrder(func() call {
		holder := s.beginTransaction(s.observer, bob)
		makeGetStep(true, bob)(holder).awaitSuccess()
		first := s.submitBatch(s.coordinator, makeTransfer(1)...)
		s.runFor(60 * time.Millisecond)
		holder.submitRollback().awaitSuccess()
		s.runFor(20 * time.Millisecond)
		return first.call
	}))
}

func TestAddsOnOneKeyKeepTheirOrderAfterAnOutcomeQuery(t *testing.T) {
	s := startScript(t)
	var first *transaction
	s.requireSuccess(s.checkAddOrderWith(failoverClockStep, s.cluster.Hosts[3:], func() call {
		first = s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 1))
		s.runFor(20 * time.Millisecond)
		s.holdMessages(messages{class: prepareReplies, key: alice})
		return first.submitCommit(makePut(alice, "1")).call
	}, func() call { return s.submitOutcomeQuery(s.coordinator, first.id) }))
}

func TestAddsOnOneKeyKeepTheirOrderIfTheClockRequestGetsNoResponse(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkAddOrderWith(200*time.Millisecond, s.cluster.Hosts[3:], func() call {
		first := s.submitBatch(s.coordinator, makeTransfer(1)...)
		s.runFor(20 * time.Millisecond)
		s.blockLinks([]*simulation.Host{s.coordinator}, s.cluster.Hosts[3:])
		return first.call
	}, nil))
}

func TestHeldResponseDelaysNoResolutionAndPrecedesLaterSteps(t *testing.T) {
	// The step exceeds locktable.AddOrderWindow, so the response needs a clock request.
	const timeout, clockStep = 1200 * time.Millisecond, 250 * time.Millisecond
	s := startScript(t)
	clockRaise, deadline := s.holdMessages(messages{class: clockReads, key: bob}), s.cluster.Now()+timeout
	transfer := s.createTransaction(s.coordinator, alice, timeout).submitWrites(makeAdd(bob, 10))
	s.runFor(20 * time.Millisecond)
	s.injectFrame(s.rival, s.coordinator, s.coordinator.GetNode().ReadClusterTime().Add(clockStep))
	commit := transfer.submitCommit(makeAdd(alice, -10)).call
	clockRaise.awaitMessage()
	rollback := transfer.submitRollback()
	s.runFor(timeout / 8)
	s.awaitLockCount(bob, 0)
	s.requireBalances(90, 110)
	requireEqual(s, "has_response", commit.IsDone() || rollback.IsDone(), false)

	commit.requireCommit()
	requireBelow(s, "response_time", commit.Completed, deadline)
	rollback.awaitSuccess()
}

func TestAddsOnOneKeyKeepTheirOrderIfTheirLeaseholdersClockIsFrozen(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	frozenHosts := []*simulation.Host{leader, first, second, s.rival, s.observer}
	testcheck.ExpectFailure(t, "Two adds on one key can commit against their order in real time", s.checkAddOrderWith(failoverClockStep, frozenHosts, func() call {
		transfer := s.submitBatch(s.coordinator, makeTransfer(1)...)
		s.runFor(20 * time.Millisecond)
		s.blockLinks([]*simulation.Host{s.coordinator}, frozenHosts)
		return transfer.call
	}, nil))
}

func TestOldAddDelaysItsCommitByAFewMilliseconds(t *testing.T) {
	s := startScript(t)
	measureCommit := func(write *parakvv1.Operation, age time.Duration) time.Duration {
		open := s.beginTransaction(s.coordinator, alice).submitWrites(write, makePut(alice, "1"))
		s.runFor(age)
		commit := open.submitCommit(makePut(alice, "2"))
		commit.requireCommit()
		return commit.Completed - commit.Submitted
	}
	for _, age := range []time.Duration{140 * time.Millisecond, 250 * time.Millisecond, time.Second} {
		var delays []time.Duration
		for range 5 {
			delays = append(delays, measureCommit(makeAdd(bob, 1), age)-measureCommit(makePut(bob, "1"), age))
		}
		slices.Sort(delays)
		requireBelow(s, "median_delay", delays[len(delays)/2], 4*time.Millisecond)
	}
}
