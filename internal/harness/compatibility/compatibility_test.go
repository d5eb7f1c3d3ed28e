package compatibility

import (
	"bytes"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// checkRows compares commit timestamps only if they are not zero in expected.
func checkRows(t *testing.T, db *client.DB, expected []expectedRow) {
	t.Helper()
	rowCount := 0
	for row, err := range db.Scan(t.Context(), client.Span{}, client.ScanOptions{}) {
		testcheck.RequireNoError(t, err)
		if rowCount == len(expected) {
			t.Fatalf("row=%+v follows the last expected row", row)
		}
		next := expected[rowCount]
		if !bytes.Equal(row.Key, next.Key) || !bytes.Equal(row.Value, next.Value) || (next.CommitTimestamp != 0 && row.CommitTimestamp != next.CommitTimestamp) {
			t.Fatalf("row %d is %+v, expected %+v", rowCount, row, next)
		}
		rowCount++
	}
	if rowCount != len(expected) {
		t.Fatalf("row_count=%d, expected %d", rowCount, len(expected))
	}
}

func TestEarlierBackupsRestore(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, fixture string, expected expectedState) {
		store := objectstore.Directory(filepath.Join(fixture, backupName))
		for _, partCount := range []int{1, 2} {
			cluster := connectToNodes(t, servertest.StartCluster(t, servertest.Options{}).Endpoints)
			rows := slices.DeleteFunc(slices.Clone(expected.Rows), func(row expectedRow) bool { return row.IsAfterBackup })
			for index := range partCount {
				source, err := backup.VerifyPart(t.Context(), store, backup.Part{Number: index + 1, Count: partCount}, 1, nil)
				testcheck.RequireNoError(t, err)
				testcheck.RequireNoError(t, source.Restore(t.Context(), cluster))
				for rowIndex := range rows {
					if source.FormatVersion == 1 {
						rows[rowIndex].CommitTimestamp = source.SnapshotTimestamp
					}
				}
			}
			checkRows(t, cluster.DB, rows)
		}
	})
}

func TestEarlierDataDirectoriesOpenWhole(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, fixture string, expected expectedState) {
		directory := extractArchive(t, filepath.Join(fixture, archiveName))
		nodes := startFixtureCluster(t, directory, 32<<10, servertest.Options{Uninitialized: true})
		listStatuses(t, nodes.Endpoints)
		testcheck.RequireNoError(t, nodes.WaitUntilReady())
		cluster := connectToNodes(t, nodes.Endpoints)
		checkRows(t, cluster.DB, expected.Rows)
		for _, transaction := range expected.Transactions {
			result, err := cluster.DB.GetOutcome(t.Context(), transaction.ID)
			if err != nil || result != (client.OutcomeResult{Outcome: client.OutcomeCommitted, CommitTimestamp: transaction.CommitTimestamp}) {
				t.Errorf("outcome=%+v error=%v, expected %+v", result, err, transaction)
			}
		}
		if rules, err := cluster.DB.ListExpiryRules(t.Context()); err != nil || !reflect.DeepEqual(rules, expected.ExpiryRules) {
			t.Errorf("expiry_rules=%v error=%v, expected %v", rules, err, expected.ExpiryRules)
		}
		for _, id := range expected.IncompleteIDs {
			if result, err := cluster.DB.GetOutcome(t.Context(), id); err != nil || result.Outcome != client.OutcomeAborted {
				t.Errorf("transaction=%v has outcome=%+v error=%v, expected an abort", id, result, err)
			}
		}
		// A node that cannot read its data gets a new ID, or a copy from the others.
		for index, status := range listStatuses(t, nodes.Endpoints) {
			snapshotCount := status.EventCounts[metrics.SnapshotInstalled.String()]
			if status.ClusterId != expected.ClusterID || status.NodeId != expected.NodeIDs[index] || snapshotCount > 0 {
				t.Errorf("node %d has cluster_id=%d node_id=%d snapshot_count=%d, expected %d, %d and 0",
					index, status.ClusterId, status.NodeId, snapshotCount, expected.ClusterID, expected.NodeIDs[index])
			}
		}
		placement := cluster.Pool.NewPlacement(nodes.Endpoints)
		status, err := placement.GetUpgradeStatus(t.Context())
		if expectedVersion := max(expected.ClusterVersion, 1); err != nil || status.ActiveVersion != expectedVersion {
			t.Fatalf("status=%v error=%v, expected active_version=%d", status, err, expectedVersion)
		}
		// Only a leaseholder reads its store, so each node is stopped in turn. Every
		// write then also needs both other nodes. The last turn runs at the latest cluster version.
		for index := range nodes.Endpoints {
			if index == len(nodes.Endpoints)-1 {
				status, err := placement.FinalizeUpgrade(t.Context())
				if err != nil || status.ActiveVersion != uint32(clusterversion.Latest) {
					t.Fatalf("status=%v error=%v, expected active_version=%d", status, err, clusterversion.Latest)
				}
			}
			testcheck.RequireNoError(t, nodes.StopNode(index))
			checkRows(t, cluster.DB, expected.Rows)
			var operations []client.Operation
			for _, row := range expected.Rows {
				operations = append(operations, client.CheckValue(row.Key, row.Value), client.Put(row.Key, row.Value))
			}
			result, err := cluster.DB.CommitBatch(t.Context(), operations...)
			testcheck.RequireNoError(t, err)
			for rowIndex := range expected.Rows {
				expected.Rows[rowIndex].CommitTimestamp = result.CommitTimestamp
			}
			testcheck.RequireNoError(t, nodes.RestartNode(index))
			testcheck.RequireNoError(t, nodes.WaitUntilReady())
		}
	})
}
