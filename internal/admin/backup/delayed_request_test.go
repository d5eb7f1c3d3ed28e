package backup

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestDelayedRequestOfAnInterruptedRestoreClosesNoClusterInUse(t *testing.T) {
	target, rows := startCluster(t, servertest.Options{}), map[string]string{"\xff\xff": "value"}
	target.putRows(rows)
	err := target.SetRestore(t.Context(), 1, true, 0)
	if err == nil {
		t.Fatal("the cluster was closed")
	}
	testcheck.CheckErrorText(t, err, "a restore needs an empty cluster")
	target.checkRows(rows)
}

func TestDelayedRequestOfAnInterruptedAbandonOpensNoResumedRestore(t *testing.T) {
	const restoreID = 1
	target := startCluster(t, servertest.Options{})
	testcheck.RequireNoError(t, target.SetRestore(t.Context(), restoreID, true, 0))
	observed, err := target.GetRestoreState(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, target.SetRestore(t.Context(), restoreID, true, 0))
	connection, err := target.Pool.GetConnection(target.nodes.Endpoints[0])
	testcheck.RequireNoError(t, err)
	_, err = parakvv1.NewBulkClient(connection).SetRestore(t.Context(), &parakvv1.SetRestoreRequest{
		RestoreId: restoreID, ClusterId: target.ID, ObservedDirectoryVersion: observed.DirectoryVersion,
	})
	if state, _ := target.GetRestoreState(t.Context()); status.Code(err) != codes.Aborted || state.GetRestoreId() != restoreID {
		t.Fatalf("error=%v state=%v, expected ABORTED and a closed cluster", err, state)
	}
}
