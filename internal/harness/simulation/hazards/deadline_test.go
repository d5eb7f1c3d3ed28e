package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// submitTimedCommit commits writes with a timeout, as a batch without an ID or as the last step of a transaction.
func (s *script) submitTimedCommit(isBatch bool, timeout time.Duration, writes operations) call {
	request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: writes}}}
	if !isBatch {
		t := s.beginTransaction(s.coordinator, string(writes[0].Key)).submitWrites(writes[0])
		t.awaitSuccess()
		request.Body = &parakvv1.Request_Step{Step: &parakvv1.TransactionStep{
			TransactionId: t.id, StepNumber: 2, Operations: writes[1:], Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}},
		}}
	}
	request.TimeoutMicroseconds = uint64(timeout.Microseconds())
	return s.submitRequest(s.coordinator, request)
}

func TestEveryCommitGetsADefiniteResponseWithinItsTimeout(t *testing.T) {
	checkTimedCommits(t, simulation.Config{OmitsSchedulingStalls: true}, 0)
}

// A stall of the coordinator's own loop may exceed the whole timeout.
func TestSchedulingStallDelaysADefiniteResponseByAtMostItsLength(t *testing.T) {
	checkTimedCommits(t, simulation.Config{}, simulation.MaxSchedulingStall)
}

// checkTimedCommits requires a definite response to each commit within maxOverrun of its timeout.
func checkTimedCommits(t *testing.T, config simulation.Config, maxOverrun time.Duration) {
	const millisecond = time.Millisecond
	for _, latency := range []struct{ zoneDelay, syncDelay time.Duration }{{millisecond, 0}, {30 * millisecond, 0}, {millisecond, 40 * millisecond}} {
		for _, isLocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("zone_delay=%v/sync_delay=%v/is_locked=%t", latency.zoneDelay, latency.syncDelay, isLocked), func(t *testing.T) {
				s := startScriptWith(t, config)
				s.cluster.Network.ZoneDelay = latency.zoneDelay
				for _, host := range s.cluster.Hosts {
					host.SyncDelay = latency.syncDelay
				}
				s.runFor(2 * time.Second)
				for timeout := millisecond; timeout < time.Second; timeout = timeout * 5 / 4 {
					for _, isBatch := range []bool{false, true} {
						holder := s.beginTransaction(s.rival, bob)
						if isLocked {
							holder.submitWrites(makePut(bob, "0"))
							s.awaitLockCount(bob, 1)
						}
						commit := s.submitTimedCommit(isBatch, timeout, operations{makePut(alice, "1"), makePut(bob, "1")})
						if !isLocked && timeout > 500*millisecond {
							commit.requireCommit()
						} else if failure := commit.awaitResponse().GetError(); failure != nil || isLocked {
							commit.requireError(reasonUnavailable)
						}
						requireBelow(s, "latency", commit.Completed-commit.Submitted, timeout+maxOverrun)
						holder.submitRollback().awaitSuccess()
						s.awaitLockCount(bob, 0)
					}
				}
			})
		}
	}
}

func TestCommitThatWasDelayedPastItsClusterDeadlineIsRejected(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	commit := &parakvv1.CommitTransaction{DeadlineMicroseconds: s.coordinator.GetNode().ReadClusterTime().Add(quietPeriod).Microseconds()}
	s.runFor(quietPeriod - time.Millisecond)
	transfer.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Commit{Commit: commit}}).requireError(reasonUnavailable)
	s.requireBalances(100, 100)
}

func TestAbortThatQueuesPastItsDeadlineIsAmbiguousOnlyWithoutContact(t *testing.T) {
	const timeout = time.Second
	for name, test := range map[string]struct {
		hasContact           bool
		holdTime, maxLatency time.Duration
		expectedReason       parakvv1.ErrorReason
	}{
		"busy leaseholder":     {true, timeout + 1200*time.Millisecond, timeout + 1500*time.Millisecond, reasonUnavailable},
		"long backlog":         {true, 20 * timeout, 21 * timeout, reasonUnavailable},
		"overrun limit":        {true, 2*timeout + parakvv1.MaxCommitOverrun, timeout + parakvv1.MaxCommitOverrun + 100*time.Millisecond, reasonAmbiguous},
		"isolated coordinator": {false, 5 * timeout, timeout + 2*time.Second, reasonAmbiguous},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.holdMessages(messages{class: prepares, key: bob})
			aborts := s.holdMessages(messages{class: decisions})
			commit, heal := s.submitTimedCommit(true, timeout, makeTransfer(10)), func() {}
			if s.runFor(quietPeriod); !test.hasContact {
				heal = s.cluster.Network.Isolate(s.coordinator)
			}
			s.runFor(commit.Submitted + test.holdTime - s.cluster.Now())
			heal()
			aborts.releaseMessages()
			commit.requireError(test.expectedReason)
			requireBelow(s, "latency", commit.Completed-commit.Submitted, test.maxLatency)
		})
	}
}

// The Go client takes an unanswered query for contact, so the query must not wait for its timeout.
func TestOutcomeQueryReportsAnUnavailableParticipantBeforeItsTimeout(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(stepTimeout)
	leader, follower, _ := s.getInitialMembers(bob)
	crashHosts(s.coordinator, leader, follower)
	replies.dropMessages()
	query := transfer.queryOutcome()
	query.requireError(reasonUnavailable)
	requireBelow(s, "latency", query.Completed-query.Submitted, 2*time.Second)
	s.restartHosts(leader)
	s.runFor(time.Second)
	transfer.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED)
}

func TestReadOnlyCommitLongPastItsClusterDeadlineIsNotAmbiguous(t *testing.T) {
	s := startScript(t)
	reader := s.beginTransaction(s.coordinator, alice)
	reader.submitGet(alice).requireRows("alice=100")
	decision := s.holdMessages(messages{class: decisions})
	commit := &parakvv1.CommitTransaction{DeadlineMicroseconds: s.coordinator.GetNode().ReadClusterTime().Add(-2 * parakvv1.MaxCommitOverrun).Microseconds()}
	response := reader.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Commit{Commit: commit}})
	response.requirePending()
	decision.releaseMessages()
	response.requireCommit()
}
