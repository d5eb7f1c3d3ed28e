package server_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func (n testNode) readClusterTime() hlc.Timestamp {
	cluster, err := n.GetCluster(n.t.Context(), &parakvv1.GetClusterRequest{})
	requireNoError(n.t, err)
	return hlc.Timestamp(cluster.ClusterTime)
}

// settingsProxy forwards reads, and passes each SetSettings to requests instead.
type settingsProxy struct {
	parakvv1.UnimplementedClusterServer
	parakvv1.UnimplementedKeyValueServer
	target   testNode
	requests chan *parakvv1.SetSettingsRequest
}

func (p settingsProxy) GetCluster(ctx context.Context, request *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return p.target.GetCluster(ctx, request)
}

func (p settingsProxy) SetSettings(_ context.Context, request *parakvv1.SetSettingsRequest) (*parakvv1.ClusterSettings, error) {
	p.requests <- request
	return nil, status.Error(codes.Internal, "the request is delayed")
}

func TestDelayedChangeOfARuleOrARetentionHasNoEffectAfterItsDeadline(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, pool := connectNode(t, cluster.Endpoints[0]), &adminclient.Pool{}
	defer pool.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	proxy, server := settingsProxy{target: node, requests: make(chan *parakvv1.SetSettingsRequest, 1)}, grpc.NewServer()
	parakvv1.RegisterClusterServer(server, proxy)
	parakvv1.RegisterKeyValueServer(server, proxy)
	parakvv1.RegisterPlacementServer(server, delayingProxy{target: parakvv1.NewPlacementClient(node.connection)})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	shorter := &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(time.Minute.Microseconds()))}
	if _, err := pool.NewPlacement([]string{listener.Addr().String()}).SetClusterSettings(t.Context(), shorter); len(proxy.requests) == 0 {
		t.Fatalf("error=%v, expected a request", err)
	}
	delayed := <-proxy.requests
	for _, endpoint := range cluster.Endpoints {
		requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: time.Minute.Microseconds()})))
	}
	waitUntil(t, func() error {
		if node.readClusterTime().Microseconds() <= delayed.DeadlineMicroseconds {
			return context.DeadlineExceeded
		}
		return nil
	})

	requireCode(t, getError(parakvv1.NewClusterClient(node.connection).SetSettings(t.Context(), delayed)), codes.Unavailable)
	rule, expiry := &parakvv1.ExpiryRule{Prefix: []byte("a"), AgeMicroseconds: uint64(time.Hour.Microseconds())}, parakvv1.NewExpiryClient(node.connection)
	if _, err := expiry.SetExpiryRule(t.Context(), &parakvv1.SetExpiryRuleRequest{Rule: rule, DeadlineMicroseconds: delayed.DeadlineMicroseconds}); err == nil {
		t.Error("the delayed rule was set")
	}
	settings, err := pool.NewPlacement(cluster.Endpoints).GetClusterSettings(t.Context())
	requireNoError(t, err)
	if settings.GetHistoryRetentionMicroseconds() == shorter.GetHistoryRetentionMicroseconds() {
		t.Errorf("settings=%v, expected the earlier history retention", settings)
	}
}

func TestOutageDoesNotDelayTheCutoffOfASpanDeletion(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireNoError(t, err)
	defer db.Close()
	setFaults := func(faults *parakvv1.SetFaultsRequest) {
		for _, endpoint := range cluster.Endpoints {
			requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), faults)))
		}
	}
	setFaults(&parakvv1.SetFaultsRequest{BlockedNodeIds: []uint32{1, 2, 3}})
	time.Sleep(500 * time.Millisecond) // The leases end.
	selection, results := client.RowSelection{Prefix: []byte("a"), StartedAt: time.Now()}, make(chan error, 1)
	go func() { results <- getError(db.DeleteSpan(t.Context(), selection)) }()
	time.Sleep(1500 * time.Millisecond)
	setFaults(&parakvv1.SetFaultsRequest{})
	if err := <-results; !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "the cutoff is unknown") {
		t.Errorf("error=%v, expected a refusal of the late cutoff", err)
	}
}

func TestSpanDeletionThatBeganBeforeAClockStepNeedsAnExplicitCutoff(t *testing.T) {
	cluster := startDedicatedCluster(t)
	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireNoError(t, err)
	defer db.Close()
	selection := client.RowSelection{Prefix: []byte("a"), StartedAt: time.Now()}
	time.Sleep(1300 * time.Millisecond)
	written, err := db.Put(t.Context(), []byte("a/later"), nil)
	requireNoError(t, err)
	for _, endpoint := range cluster.Endpoints {
		requireNoError(t, getError(connectNode(t, endpoint).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: time.Minute.Microseconds()})))
	}
	for _, endpoint := range cluster.Endpoints {
		node := connectNode(t, endpoint)
		waitUntil(t, func() error {
			if node.readClusterTime().Sub(hlc.Timestamp(written.CommitTimestamp)) < 50*time.Second {
				return context.DeadlineExceeded
			}
			return nil
		})
	}

	if result, err := db.DeleteSpan(t.Context(), selection); !errors.Is(err, client.ErrUnavailable) || result.RowCount != 0 {
		t.Errorf("result=%+v error=%v, expected ErrUnavailable and no deleted row", result, err)
	}
	selection.Before = written.CommitTimestamp + 1
	if result, err := db.DeleteSpan(t.Context(), selection); !errors.Is(err, client.ErrUnavailable) || result.RowCount != 0 {
		t.Errorf("result=%+v error=%v, expected ErrUnavailable for a cutoff after the start", result, err)
	}
	selection.StartedAt = time.Now()
	if result, err := db.DeleteSpan(t.Context(), selection); err != nil || result.RowCount != 1 {
		t.Errorf("result=%+v error=%v, expected one deleted row", result, err)
	}
}
