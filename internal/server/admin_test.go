package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestNodeStatusReportsReplicasAndResourceUsage(t *testing.T) {
	status := connectSharedNode(t).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.UnderReplicatedGroupCount == 0 })
	if status.Zone != "a" || status.ReplicaCount != 6 || status.CpuMicroseconds == 0 || len(status.EventCounts) == 0 {
		t.Errorf("status=%v, expected zone a, 6 replicas, CPU time and event counts", status)
	}
	if runtime.GOOS == "linux" && (status.ResidentMemoryBytes < 1<<20 || status.PeakResidentMemoryBytes < 1<<20) {
		t.Errorf("status=%v, expected memory in bytes", status)
	}
}

func TestLocateKeysFollowsTheRangeBoundaries(t *testing.T) {
	response, err := connectSharedNode(t).LocateKeys(t.Context(), &parakvv1.LocateKeysRequest{Keys: [][]byte{{0x0f}, {0x10, 0, 0, 0}, {0xff}}})
	requireNoError(t, err)
	for index, expectedRangeID := range []uint32{1, 2, 16} {
		location := response.Locations[index]
		if location.RangeId != expectedRangeID || !slices.Equal(slices.Sorted(slices.Values(location.ReplicaNodeIds)), []uint32{1, 2, 3}) {
			t.Errorf("location=%v, expected range_id=%d on all nodes", location, expectedRangeID)
		}
	}
	if len(response.SystemGroupNodeIds) != 3 {
		t.Errorf("system_group_node_ids=%v, expected 3", response.SystemGroupNodeIds)
	}
}

func TestMeasureConsensusReturnsTheRequestedSamples(t *testing.T) {
	node := connectSharedNode(t)
	waitUntil(t, func() error {
		response, err := node.MeasureConsensus(t.Context(), &parakvv1.MeasureConsensusRequest{SampleCount: 5})
		if samples := response.GetSampleNanoseconds(); err == nil && (len(samples) != 5 || slices.Min(samples) == 0) {
			return fmt.Errorf("samples=%v, expected 5", samples)
		}
		return err
	})
	requireCode(t, getError(node.MeasureConsensus(t.Context(), &parakvv1.MeasureConsensusRequest{})), codes.InvalidArgument)
}

func TestTransferLeaseElectsTheTarget(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{RangeCount: 1})
	var nodes []testNode
	for _, endpoint := range cluster.Endpoints {
		nodes = append(nodes, connectNode(t, endpoint))
	}
	// The only group prefers its replica in zone a.
	target := nodes[1]
	request := &parakvv1.TransferLeaseRequest{GroupId: 1, TargetNodeId: target.getNodeID()}
	requireCode(t, getError(target.TransferLease(t.Context(), &parakvv1.TransferLeaseRequest{GroupId: 2})), codes.FailedPrecondition)
	target.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		for _, node := range nodes {
			// Only the leaseholder accepts.
			_, _ = node.TransferLease(t.Context(), request)
		}
		return status.LeasedGroupCount == 1
	})
}

func TestIsolatedNodeFailsDefinitelyAndRecoversWhenHealed(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	isolated, other := connectNode(t, cluster.Endpoints[0]), connectNode(t, cluster.Endpoints[1])
	requireNoError(t, getError(isolated.SetFaults(t.Context(), &parakvv1.SetFaultsRequest{BlockedNodeIds: []uint32{1, 2, 3}})))
	isolated.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.LeasedGroupCount == 0 })
	other.commitPuts(makePut([]byte("a"), "majority"))
	waitUntil(t, func() error {
		response, err := isolated.Get(newTimeoutContext(t, time.Second), &parakvv1.GetRequest{Keys: [][]byte{[]byte("a")}})
		if err == nil {
			t.Fatalf("the isolated node returned %v", response)
		}
		if getFailure(err).GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE {
			return err
		}
		return nil
	})
	waitUntil(t, func() error {
		stream := isolated.openMultiplex(t.Context())
		_ = stream.Send(&parakvv1.RequestFrame{}) // Recv returns the status of the stream.
		if _, err := stream.Recv(); err == nil {
			return errors.New("the isolated node responded to a ping, which keeps its clients")
		}
		return nil
	})
	requireNoError(t, getError(isolated.SetFaults(t.Context(), &parakvv1.SetFaultsRequest{})))
	isolated.requireValue([]byte("a"), "majority")
}

func TestCommitThatOutlivesItsCallIsNotReportedAsFailed(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	node := connectNode(t, cluster.Endpoints[0])
	setSyncDelay := func(delay time.Duration) {
		for _, endpoint := range cluster.Endpoints {
			requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{SyncDelayMicroseconds: uint64(delay.Microseconds())})))
		}
	}
	batch := makeBatch(makePut([]byte("a"), "v"), makePut([]byte("1"), "v"))
	batch.TransactionId = node.createTransactionID([]byte("a"))
	setSyncDelay(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, commitErr := node.CommitBatch(ctx, batch)
	if commitErr == nil {
		t.Fatal("the batch committed while no log could be synced")
	}
	setSyncDelay(0)
	var outcome *parakvv1.GetOutcomeResponse
	waitUntil(t, func() (err error) {
		outcome, err = node.GetOutcome(t.Context(), &parakvv1.GetOutcomeRequest{TransactionId: batch.TransactionId})
		return err
	})
	expectedValue := ""
	if outcome.Outcome == parakvv1.Outcome_OUTCOME_COMMITTED {
		expectedValue = "v"
		if failure := getFailure(commitErr); failure != nil && failure.Reason != parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
			t.Fatalf("the committed batch was reported as %v", failure)
		}
	}
	node.requireValue([]byte("1"), expectedValue)
}

func TestSetFaultsNeedsTheFlagAndValidValues(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{NodeCount: 1, Uninitialized: true, Configure: func(_ int, config *server.Config) {
		config.EnableFaultInjection = false
	}})
	requireCode(t, getError(connectNode(t, cluster.Endpoints[0]).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{})), codes.PermissionDenied)
	for _, request := range []*parakvv1.SetFaultsRequest{{SendDelayMicroseconds: 1 << 63}, {ClockOffsetMicroseconds: -1 << 63}} {
		requireCode(t, getError(connectSharedNode(t).SetFaults(t.Context(), request)), codes.InvalidArgument)
	}
}

func TestUninitializedNodeReportsItsStateAndRejectsRequests(t *testing.T) {
	node := connectNode(t, servertest.StartCluster(t, servertest.Options{NodeCount: 1, Uninitialized: true}).Endpoints[0])
	status, err := node.GetNodeStatus(t.Context(), &parakvv1.GetNodeStatusRequest{})
	requireNoError(t, err)
	health, err := healthv1.NewHealthClient(node.connection).Check(t.Context(), &healthv1.HealthCheckRequest{})
	requireNoError(t, err)
	if status.Initialized || status.Zone != "a" || health.Status != healthv1.HealthCheckResponse_NOT_SERVING {
		t.Errorf("status=%v and health=%v, expected an uninitialized node in zone a", status, health)
	}
	_, err = node.commitWithNewID(t.Context(), makeBatch(makePut([]byte("a"), "v")))
	requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
}

func TestReflectionDescribesTheKeyValueService(t *testing.T) {
	stream, err := reflectionv1.NewServerReflectionClient(connectSharedNode(t).connection).ServerReflectionInfo(t.Context())
	requireNoError(t, err)
	requireNoError(t, stream.Send(&reflectionv1.ServerReflectionRequest{
		MessageRequest: &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "parakv.v1.KeyValue"},
	}))
	response, err := stream.Recv()
	requireNoError(t, err)
	if len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Fatalf("response=%v, expected a file descriptor", response)
	}
}

func TestHTTPServesMetricsAndProfiles(t *testing.T) {
	for path, expected := range map[string]string{"/metrics": "parakv_events_total", "/debug/pprof/goroutine?debug=1": "poller.(*Poller).Run"} {
		response, err := http.Get("http://" + sharedCluster.GetHTTPAddress(0) + path)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		requireNoError(t, err)
		if !strings.Contains(string(body), expected) {
			t.Errorf("path=%s has status=%s and lacks %q", path, response.Status, expected)
		}
	}
}
