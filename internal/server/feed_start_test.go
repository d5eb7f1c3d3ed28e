package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestFeedOfARestoredClusterHasItsFirstCommit(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{NodeCount: 6, RangeCount: 12, GroupCount: 6, ToleratesStalls: true})
	listed, err := parakvv1.NewMonitoringClient(connectNode(t, cluster.Endpoints[0]).connection).ListGroups(t.Context(), &parakvv1.ListGroupsRequest{})
	requireNoError(t, err)
	var clusterID uint64
	var systemEndpoints []string
	var otherNodeIDs []uint32
	for _, endpoint := range cluster.Endpoints {
		described, err := connectNode(t, endpoint).GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
		requireNoError(t, err)
		clusterID = described.ClusterId
		if slices.Contains(listed.Groups[0].ReplicaNodeIds, described.NodeId) {
			systemEndpoints = append(systemEndpoints, endpoint)
		} else {
			otherNodeIDs = append(otherNodeIDs, described.NodeId)
		}
	}
	node, makeKey := connectNode(t, systemEndpoints[0]), newKeyFactory()
	bulk := parakvv1.NewBulkClient(node.connection)
	requireNoError(t, getError(bulk.SetRestore(t.Context(), &parakvv1.SetRestoreRequest{ClusterId: clusterID, RestoreId: 1, Closed: true})))
	blockNodes := func(ids []uint32) {
		for _, endpoint := range systemEndpoints {
			requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{BlockedNodeIds: ids})))
		}
	}

	// The nodes without a replica of the system group learn late of the setting.
	blockNodes(otherNodeIDs)
	opened := make(chan error, 1)
	go func() {
		settings := &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(time.Hour.Microseconds()))}
		service := parakvv1.NewClusterClient(node.connection)
		for t.Context().Err() == nil && getError(service.SetSettings(t.Context(), &parakvv1.SetSettingsRequest{Settings: settings})) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		opened <- getError(bulk.SetRestore(t.Context(), &parakvv1.SetRestoreRequest{ClusterId: clusterID, RestoreId: 1}))
	}()
	time.Sleep(500 * time.Millisecond)
	if len(opened) > 0 {
		t.Errorf("the cluster opened before the groups of node_ids=%v recorded their changes", otherNodeIDs)
	}
	blockNodes(nil)
	requireNoError(t, <-opened)
	var commitTimestamp uint64
	waitUntil(t, func() error {
		// A leaseholder refuses the commit until it has learned of the opening.
		batch := makeBatch(makePut(makeKey("a"), "1"))
		batch.TransactionId = node.createTransactionID(makeKey("a"))
		response, err := node.CommitBatch(t.Context(), batch)
		commitTimestamp = response.GetCommitTimestamp()
		return err
	})

	restore, err := bulk.GetRestore(t.Context(), &parakvv1.GetRestoreRequest{})
	requireNoError(t, err)
	_, err = node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: restore.HistoryStart - 1})
	testcheck.CheckErrorText(t, err, fmt.Sprintf("history_start=%d", restore.HistoryStart))
	responses, err := node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: restore.HistoryStart, UntilTimestamp: commitTimestamp})
	requireNoError(t, err)
	if last := responses[len(responses)-1]; len(last.Transactions) != 1 {
		t.Errorf("response=%v, expected the commit at commit_timestamp=%d", last, commitTimestamp)
	}
}
