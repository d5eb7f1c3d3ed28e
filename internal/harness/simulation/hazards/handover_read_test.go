package hazards

import (
	"errors"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// stageTransferAt returns the hold that keeps a transfer of 10 through host undecided.
func (s *script) stageTransferAt(host *simulation.Host, expectedLockCount int) *capture {
	s.Helper()
	replies := s.holdMessages(messages{class: prepareReplies, to: host})
	s.submitBatch(host, makeTransfer(10)...)
	s.awaitLockCount(alice, expectedLockCount)
	s.awaitLockCount(bob, expectedLockCount)
	return replies
}

func TestWaitingReadIgnoresLaterLocksAfterAHandover(t *testing.T) {
	for rows, keys := range map[string][]string{"bob=110": {bob}, "alice=90 bob=110": {alice, bob}} {
		t.Run(rows, func(t *testing.T) {
			s := startScript(t)
			earlierReplies := s.stageTransferAt(s.coordinator, 1)
			read := s.submitGet(keys...)
			read.requirePending()
			s.stageTransferAt(s.rival, 2)
			s.handOver(bob, carol)
			earlierReplies.releaseMessages()
			s.runFor(quietPeriod)
			requireEqual(s, "is_read_done", read.IsDone(), true)
			read.requireRows(rows)
		})
	}
}

func TestWaitingSnapshotIgnoresLaterLocksAfterAHandover(t *testing.T) {
	s := startScript(t)
	earlierReplies := s.stageTransferAt(s.coordinator, 1)
	request := &parakvv1.OpenSnapshotRequest{Spans: []*parakvv1.Span{{Start: []byte(alice), End: []byte(alice + "0")}, {Start: []byte(bob), End: []byte(bob + "0")}}}
	snapshot := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}})
	snapshot.requirePending()
	s.stageTransferAt(s.rival, 2)
	s.handOver(bob, carol)
	snapshot.requirePending()
	earlierReplies.releaseMessages()
	s.runFor(quietPeriod)
	requireEqual(s, "is_snapshot_open", snapshot.IsDone(), true)
}

func TestSnapshotIncludesAnUnresolvedCommitThatAHandoverMoves(t *testing.T) {
	s := startScript(t)
	unresolved := s.holdMessages(messages{class: outcomes})
	s.holdMessages(messages{class: pushes})
	commitTimestamp := s.commitBatch(makeTransfer(10)...)
	request := &parakvv1.OpenSnapshotRequest{Spans: []*parakvv1.Span{{Start: []byte(bob), End: []byte(bob + "0")}}}
	snapshot := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}})
	snapshot.requirePending()
	s.handOver(bob, carol)
	snapshot.requirePending()
	unresolved.releaseMessages()
	requireBelow(s, "commit_timestamp", commitTimestamp, hlc.Timestamp(snapshot.awaitSuccess().GetOpenSnapshot().ReadTimestamp))
}

func TestDeclinedBatchIgnoresLocksTakenAfterItsConfirmingReadBegan(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkDeclineBesideLaterLock("1"))
}

// A rejection does not carry a large value. A fresh read of it would need a second round at the timestamp
// of the latest commit of bobSavings, which is above the later lock on alice.
func TestBatchDeclinedForALargeValueIgnoresLaterLocks(t *testing.T) {
	s := startScript(t)
	s.requireSuccess(s.checkDeclineBesideLaterLock(strings.Repeat("1", 2<<10)))
}

func (s *script) checkDeclineBesideLaterLock(existingValue string) error {
	s.commitBatch(makePut(bobSavings, existingValue), makePut(batch, "0"), makePut(carol, "0"))
	s.waitUntilConverged()
	earlierReplies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	earlier := s.submitBatch(s.coordinator, makeAdd(bob, 1), makeAdd(carol, 1))
	s.awaitLockCount(bob, 1)
	declined := s.submitBatch(s.observer, makeAdd(alice, 1), makeAdd(bob, 1), makePutIfAbsent(bobSavings, "2"))
	declined.requirePending()
	laterReplies := s.holdMessages(messages{class: prepareReplies, to: s.rival})
	s.submitBatch(s.rival, makeAdd(alice, 1), makeAdd(batch, 1))
	s.awaitLockCount(batch, 1)
	s.submitBatch(s.observer, makePut(bobSavings, "3")).requireCommit()
	s.submitGet(bobSavings).requireRows("bob/savings=3")
	earlierReplies.releaseMessages()
	earlier.requireCommit()
	s.runFor(quietPeriod)
	var violation error
	if !declined.IsDone() {
		violation = errors.New("the declined batch waits for a lock that was taken after its confirming read began")
		s.requireEvent("read_second_round")
	}
	laterReplies.releaseMessages()
	declined.requireError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED)
	return violation
}

func TestWaitingReadIgnoresLaterLocksAfterALeaseMove(t *testing.T) {
	for name, request := range map[string]*parakvv1.Request{
		"get":      {Body: &parakvv1.Request_Get{Get: makeGetRequest([]string{bob})}},
		"snapshot": {Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotRequest{Spans: []*parakvv1.Span{{Start: []byte(bob), End: []byte(bob + "0")}}}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			earlierReplies := s.stageTransferAt(s.coordinator, 1)
			read := s.submitRequest(s.observer, request)
			read.requirePending()
			s.stageTransferAt(s.rival, 2)
			s.moveLease(bob)
			read.requirePending()
			earlierReplies.releaseMessages()
			s.runFor(quietPeriod)
			requireEqual(s, "is_read_done", read.IsDone(), true)
			if request.GetGet() != nil {
				read.requireRows("bob=110")
			} else {
				read.awaitSuccess()
			}
		})
	}
}
