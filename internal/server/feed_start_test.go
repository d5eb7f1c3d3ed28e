package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestFeedOfARestoredClusterHasItsFirstCommit(t *testing.T) {
	cluster, pool := servertest.StartCluster(t, servertest.Options{NodeCount: 6, RangeCount: 12, GroupCount: 6, ToleratesStalls: true}), &adminclient.Pool{}
	defer pool.Close()
	node, makeKey := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	described, err := node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
	requireNoError(t, err)
	bulk, clusterID := parakvv1.NewBulkClient(node.connection), described.ClusterId
	requireNoError(t, getError(bulk.SetRestore(t.Context(), &parakvv1.SetRestoreRequest{ClusterId: clusterID, RestoreId: 1, Closed: true})))
	// The nodes without a replica of the system group ask for each directory change, so they get it late.
	for _, endpoint := range cluster.Endpoints[3:] {
		requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{SendDelayMicroseconds: 100_000})))
	}
	requireNoError(t, workload.EnableChangeFeed(t.Context(), pool.NewPlacement(cluster.Endpoints[:1]), time.Hour))
	requireNoError(t, getError(bulk.SetRestore(t.Context(), &parakvv1.SetRestoreRequest{ClusterId: clusterID, RestoreId: 1})))
	var commitTimestamp uint64
	waitUntil(t, func() error {
		// A leaseholder refuses the commit until it has learned of the opening.
		batch := makeBatch(makePut(makeKey("a"), "1"))
		batch.TransactionId = node.createTransactionID(makeKey("a"))
		response, err := node.CommitBatch(t.Context(), batch)
		commitTimestamp = response.GetCommitTimestamp()
		return err
	})

	_, err = node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: 1})
	_, text, _ := strings.Cut(status.Convert(err).Message(), "history_start=")
	var historyStart uint64
	requireNoError(t, getError(fmt.Sscanf(text, "%d", &historyStart)))
	responses, err := node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: historyStart, UntilTimestamp: commitTimestamp})
	requireNoError(t, err)
	if last := responses[len(responses)-1]; len(last.Transactions) != 1 {
		t.Errorf("response=%v, expected the commit at commit_timestamp=%d", last, commitTimestamp)
	}
}
