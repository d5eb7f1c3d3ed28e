package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestDelayedDirectoryChangeOfAFailedRestoreClosesNoClusterInUse(t *testing.T) {
	s := startScript(t)
	proposals := s.holdMessages(messages{from: s.coordinator, class: matchKinds(wire.KindUpdateDirectory)})
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().SetRestore(restoreID, true, 0, done) })
	requireEqual(s, "reason", failure.GetReason(), reasonUnavailable)
	s.commitBatch(makePut(alice, "1"))
	proposals.releaseMessages()
	s.runFor(quietPeriod)
	requireEqual(s, "read_failure", s.submitGet(alice).awaitResponse().GetError(), nil)
}

// reopeningDelay is the timeout of a closing's confirmation, plus two rounds of repair.
const reopeningDelay = 6*time.Second + quietPeriod

func (s *script) awaitClosing() {
	s.waitUntil("the cluster is closed", func() bool { return s.cluster.GetLatestDirectory().Maintenance.RestoreID != 0 })
}

func TestClosingThatCommitsAfterItsRestoreFailedIsReverted(t *testing.T) {
	s := startScript(t)
	acknowledgments := s.holdMessages(messages{class: matchRaftType(raftpb.MsgAppResp)})
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().SetRestore(restoreID, true, 0, done) })
	requireEqual(s, "reason", failure.GetReason(), reasonUnavailable)
	acknowledgments.releaseMessages()
	s.awaitClosing()
	s.runFor(reopeningDelay)
	requireEqual(s, "read_failure", s.submitGet(alice).awaitResponse().GetError(), nil)
}

func TestClosingOfACancelledRestoreIsRevertedAndRepeatable(t *testing.T) {
	s := startScript(t)
	for _, isCancelled := range []bool{true, false} {
		awaitCallback(s, func(done func(*parakvv1.Error)) {
			s.coordinator.GetNode().SetRestoreAfter(&parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: true}, func() bool { return isCancelled }, done)
		})
		s.runFor(reopeningDelay)
		requireEqual(s, "is_open", s.submitGet(alice).awaitResponse().GetError() == nil, isCancelled)
	}
}

func TestDelayedConfirmationClosesNoReopenedCluster(t *testing.T) {
	s := startScript(t)
	confirmations := s.holdMessages(messages{from: s.coordinator, class: matchDirectoryVersion(s.cluster.GetLatestDirectory().Version + 2)})
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().SetRestore(restoreID, true, 0, done) })
	requireEqual(s, "reason", failure.GetReason(), reasonUnavailable)
	s.runFor(reopeningDelay)
	confirmations.releaseMessages()
	s.runFor(quietPeriod)
	requireEqual(s, "read_failure", s.submitGet(alice).awaitResponse().GetError(), nil)
}

func TestConfirmationThatLosesToAnotherClosingIsRepeated(t *testing.T) {
	s := startScript(t)
	version := s.cluster.GetLatestDirectory().Version + 2
	confirmations := s.holdMessages(messages{from: s.coordinator, class: matchDirectoryVersion(version)})
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) {
		s.coordinator.GetNode().SetRestore(restoreID, true, 0, done)
		confirmations.awaitMessage()
		s.requireSuccess(awaitCallback(s, s.rival.GetNode().RefreshDirectory))
		s.rival.GetNode().SetRestoreAfter(&parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: true}, func() bool { return true }, func(*parakvv1.Error) {})
		s.waitUntil("the other closing is committed", func() bool { return s.cluster.GetLatestDirectory().Version == version })
		confirmations.releaseMessages()
	})
	requireEqual(s, "failure", failure, nil)
	s.runFor(reopeningDelay)
	requireEqual(s, "restore_id", s.cluster.GetLatestDirectory().Maintenance.RestoreID, restoreID)
}

func matchDirectoryVersion(version uint64) messageClass {
	return func(body wire.Message) bool {
		update, isUpdate := body.(*wire.UpdateDirectory)
		return isUpdate && update.Version == version
	}
}
