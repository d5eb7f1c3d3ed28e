package hazards

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const restoreID = 7

// setRestore returns once SetRestore has succeeded, and the coordinator, the rival and the observer have the change.
func (s *script) setRestore(isClosed bool, minClusterTime hlc.Timestamp) {
	s.Helper()
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) {
		s.coordinator.GetNode().SetRestore(restoreID, isClosed, minClusterTime, done)
	})
	requireEqual(s, "set_restore_failure", failure, nil)
	for _, host := range []*simulation.Host{s.coordinator, s.rival, s.observer} {
		s.waitUntil("the node has the restore state", func() bool { return (host.GetNode().GetDirectory().Maintenance.RestoreID != 0) == isClosed })
	}
}

func (s *script) submitRestoredRow(id uint64, put *parakvv1.Operation, timestamp hlc.Timestamp) call {
	insertion := makePutIfAbsent(string(put.Key), string(put.Value))
	insertion.OriginalTimestamp = uint64(timestamp)
	batch := &parakvv1.CommitBatchRequest{Operations: operations{insertion}}
	return s.submitRequest(s.coordinator, &parakvv1.Request{RestoreId: id, Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}})
}

func TestRestoredTimestampsSurviveSnapshotReplayCollectionAndHandover(t *testing.T) {
	for name, clockOffset := range map[string]time.Duration{"old backup": -24 * time.Hour, "cluster clock behind": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			config := smallLogs
			config.Settings.HistoryRetention = shortRetention
			s := startScriptWith(t, config)
			leader, lagging, restarted := s.getInitialMembers(bob)
			snapshotTimestamp := s.coordinator.GetNode().ReadClusterTime().Add(clockOffset)
			s.setRestore(true, snapshotTimestamp)
			crashHosts(lagging)
			const prefix = bob + "/restored"
			expected := map[string]uint64{}
			for index, put := range makePuts(prefix, fillRowCount, strings.Repeat("v", 2000)) {
				timestamp := snapshotTimestamp.Add(-time.Duration(index) * time.Second)
				s.submitRestoredRow(restoreID, put, timestamp).requireCommit()
				expected[string(put.Key)] = uint64(timestamp)
			}
			s.setRestore(false, 0)
			requireTimestamps := func() {
				rows := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)}).awaitPage().Rows
				requireEqual(s, "row_count", len(rows), len(expected))
				for _, row := range rows {
					requireEqual(s, "commit_timestamp", row.CommitTimestamp, expected[string(row.Key)])
				}
			}
			lagging.Restart()
			s.awaitEvent("snapshot_installed")
			s.waitUntilConverged()
			crashHosts(s.cluster.Hosts...)
			s.healFaults()
			requireBelow(s, "snapshot_timestamp", snapshotTimestamp, s.commitBatch(makeAdd(alice, 1)))
			s.runFor(3 * shortRetention)
			s.requireEvent("version_collected")
			for _, host := range []*simulation.Host{lagging, restarted, leader} {
				s.transferLease(bob, host)
				requireTimestamps()
			}
			s.handOver(prefix, carol)
			requireTimestamps()
		})
	}
}

func TestOriginalTimestampNeedsARestoreAndMustBeInThePast(t *testing.T) {
	const invalid = parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	s := startScript(t)
	s.submitRestoredRow(0, makePut(carol, "1"), 1).requireError(invalid)
	s.setRestore(true, 0)
	s.submitRestoredRow(restoreID, makePut(carol, "1"), s.coordinator.GetNode().ReadClusterTime().Add(time.Hour)).requireError(invalid)
}

func TestReadOfAPartlyRestoredStateIsRejected(t *testing.T) {
	s := startScript(t)
	s.setRestore(true, 0)
	partialTimestamp := s.submitRestoredRow(restoreID, makePut(carol, "1"), 1).requireCommit()
	s.setRestore(false, s.submitRestoredRow(restoreID, makePut(audit, "1"), 1).requireCommit())
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.submitGetAt(partialTimestamp, audit, carol).requireError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED)
	s.submitGetAt(s.commitBatch(makeAdd(carol, 1)), audit, carol).awaitSuccess()
}
