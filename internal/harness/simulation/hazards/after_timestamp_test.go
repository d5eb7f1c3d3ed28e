package hazards

import (
	"math"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// afterTimestampCommits submit an add to bob with after_timestamp.
var afterTimestampCommits = map[string]func(s *script, after hlc.Timestamp) call{
	"batch": func(s *script, after hlc.Timestamp) call {
		request := &parakvv1.CommitBatchRequest{Operations: operations{makeAdd(bob, 1)}, TransactionId: s.beginTransaction(s.rival, bob).id}
		request.Options = &parakvv1.TransactionOptions{AfterTimestamp: uint64(after)}
		return s.submitRequest(s.rival, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: request}})
	},
	"interactive": func(s *script, after hlc.Timestamp) call {
		open := s.beginTransaction(s.rival, bob)
		open.begin.Options = &parakvv1.TransactionOptions{AfterTimestamp: uint64(after)}
		return open.submitWrites(makeAdd(bob, 1)).submitCommit().call
	},
}

func TestAfterTimestampOrdersAddsDespiteFrozenClocks(t *testing.T) {
	for name, submit := range afterTimestampCommits {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.setWallClockOffsets(-time.Hour)
			alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
			first := s.submitBatch(s.coordinator, makeTransfer(1)...)
			s.runFor(20 * time.Millisecond)
			hosts := s.cluster.Hosts
			frozenHosts := []*simulation.Host{hosts[3], hosts[4], hosts[5], s.rival}
			s.blockLinks([]*simulation.Host{hosts[0], hosts[1], hosts[2], s.coordinator, s.observer}, frozenHosts)
			s.freezeHosts(failoverClockStep, frozenHosts)
			alicePrepares.releaseMessages()
			firstTimestamp := first.requireCommit()

			requireBelow(s, "rival_clock", s.rival.GetNode().ReadClusterTime(), firstTimestamp.Add(-failoverClockStep/2))
			requireBelow(s, "first_timestamp", firstTimestamp, submit(s, firstTimestamp).requireCommit())
		})
	}
}

func TestAfterTimestampInTheFutureDoesNotAdvanceClusterTime(t *testing.T) {
	for name, submit := range afterTimestampCommits {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			startedAt, initialClock := s.cluster.Now(), s.rival.GetNode().ReadClusterTime()
			for _, after := range []hlc.Timestamp{initialClock.Add(time.Hour), math.MaxUint64} {
				submit(s, after).requireError(reasonUnavailable)
			}
			requireBelow(s, "rejection_time", s.cluster.Now()-startedAt, 10*time.Millisecond)
			after := initialClock.Add(time.Second)
			requireBelow(s, "after_timestamp", after, submit(s, after).requireCommit())

			clockGain := s.rival.GetNode().ReadClusterTime().Sub(initialClock) - (s.cluster.Now() - startedAt)
			requireBelow(s, "clock_gain", clockGain, time.Millisecond)
			s.requireBalances(100, 101)
		})
	}
}

func TestTransactionThatWaitsForItsAfterTimestampCanExpire(t *testing.T) {
	s := startScript(t)
	open := s.createTransaction(s.rival, bob, 300*time.Millisecond)
	open.begin.Options = &parakvv1.TransactionOptions{AfterTimestamp: uint64(s.rival.GetNode().ReadClusterTime().Add(time.Second))}
	open.submitCommit(makeAdd(bob, 1)).requireError(reasonUnavailable)
	s.runFor(time.Second)
	s.requireBalances(100, 100)
}
