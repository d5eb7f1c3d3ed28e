package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// replayID follows restoreID, which is that of the snapshot.
const replayID = 8

func (s *script) requestAdvance(id uint64, restoredThrough hlc.Timestamp) *parakvv1.Error {
	request := &parakvv1.AdvanceRestoreRequest{RestoreId: id, SnapshotRestoreId: restoreID, RestoredThrough: uint64(restoredThrough)}
	return awaitCallback(s, func(done func(*parakvv1.Error)) { s.rival.GetNode().AdvanceRestore(request, done) })
}

// advanceRestoreWithout returns once all nodes but stale have the change.
func (s *script) advanceRestoreWithout(stale *simulation.Host, restoredThrough hlc.Timestamp) {
	s.Helper()
	requireEqual(s, "failure", s.requestAdvance(replayID, restoredThrough), nil)
	for _, host := range s.cluster.Hosts {
		s.waitUntil("the node has restored_through", func() bool {
			return host == stale || host.GetNode().GetDirectory().Maintenance.RestoredThrough == restoredThrough
		})
	}
}

func (s *script) endReplay() {
	s.Helper()
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.rival.GetNode().SetRestore(replayID, false, 0, done) })
	requireEqual(s, "failure", failure, nil)
	for _, host := range s.cluster.Hosts {
		s.waitUntil("the node is open", func() bool { return host.GetNode().GetDirectory().Maintenance.RestoreID == 0 })
	}
}

func (s *script) submitReplayedPut(key, value string, timestamp hlc.Timestamp) call {
	put := makePut(key, value)
	put.OriginalTimestamp = uint64(timestamp)
	batch := &parakvv1.CommitBatchRequest{Operations: operations{put}}
	return s.submitRequest(s.rival, &parakvv1.Request{RestoreId: replayID, Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}})
}

func TestCoordinatorThatMissedTheStartOfAReplayWritesNoRowOfTheSnapshot(t *testing.T) {
	s := startScript(t)
	s.setRestoreWithout(nil, true)
	offers := s.isolateDirectory(s.coordinator)
	s.advanceRestoreWithout(s.coordinator, 1)
	row := s.submitRestoredRow(restoreID, makePut(carol, "1"), 1)
	s.runFor(quietPeriod)
	offers.releaseMessages()
	row.requireError(reasonUnavailable)
	s.endReplay()
	s.submitGet(carol).requireRows("carol=absent")
}

func TestReplayKeepsItsStageAndTimestampsThroughACrashWithTheClockBehind(t *testing.T) {
	s := startScript(t)
	s.setRestoreWithout(nil, true)
	sourceTime := s.readClusterTime().Add(time.Hour)
	s.advanceRestoreWithout(nil, sourceTime)
	s.submitReplayedPut(bob+"/1", "5", sourceTime).requireCommit()
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.submitRestoredRow(restoreID, makePut(carol, "1"), 1).requireError(reasonUnavailable)
	s.submitBatch(s.observer, makePut(carol, "1")).requireError(reasonUnavailable)
	s.endReplay()
	row := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}).awaitPage().Rows[0]
	requireEqual(s, "value", string(row.Value), "5")
	requireEqual(s, "commit_timestamp", hlc.Timestamp(row.CommitTimestamp), sourceTime)
	requireBelow(s, "source_time", sourceTime, s.commitBatch(makeAdd(bob+"/1", 1)))
}

func TestReplayStartsOnlyAfterItsSnapshotAndNeverAgain(t *testing.T) {
	const refused = parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED
	s := startScript(t)
	requireEqual(s, "reason in an open cluster", s.requestAdvance(replayID, 1).GetReason(), refused)
	s.setRestoreWithout(nil, true)
	s.advanceRestoreWithout(nil, 5)
	requireEqual(s, "reason for another replay", s.requestAdvance(replayID+1, 9).GetReason(), refused)
	requireEqual(s, "failure of a delayed request", s.requestAdvance(replayID, 1), nil)
	requireEqual(s, "restored_through", s.rival.GetNode().GetDirectory().Maintenance.RestoredThrough, 5)
	s.endReplay()
	requireEqual(s, "reason after the end", s.requestAdvance(replayID, 9).GetReason(), refused)
}

func TestFeedPositionOfTheSourceFailsWithTheRestoredInterval(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.setRestoreWithout(nil, true)
	restoredThrough := s.readClusterTime()
	s.advanceRestoreWithout(nil, restoredThrough)
	s.endReplay()
	message := s.observer.GetNode().CheckChangeFeedStart(restoredThrough).GetMessage()
	requireEqual(s, "names restored_through", strings.Contains(message, fmt.Sprint("restored_through=", uint64(restoredThrough))), true)
	consumer := s.openFeed(s.observer.GetNode().GetDirectory().Maintenance.HistoryStart)
	consumer.requireTransactions(s.commitBatch(makePut(carol, "1")), "carol=1")
}
