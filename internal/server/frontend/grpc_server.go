package frontend

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
)

const (
	// flowControlBytes bounds what gRPC buffers for a stream that is not being read.
	flowControlBytes        = 4 << 20
	maxStreamsPerConnection = 4096
	// maxCallCount bounds the goroutines and metadata of the calls on all connections. Its refusal precedes the message with
	// the transaction ID, so it is not definite. Requests get the definite OVERLOADED from shedCallCount on, which ends them quickly.
	maxCallCount  = 1 << 15
	shedCallCount = maxCallCount / 2
	// maxHeaderBytes limits the metadata of a call.
	maxHeaderBytes = 16 << 10
)

var errTooManyCalls = buildStatus(codes.ResourceExhausted, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
	"the request was not executed, because the node has max_call_count=%d gRPC calls in progress", maxCallCount))

// NewGRPCServer returns a server with the KeyValue service, for a listener.PortSplitter. interceptCall wraps the handlers of unary calls.
func (f *Frontend) NewGRPCServer(interceptCall grpc.UnaryServerInterceptor) *grpc.Server {
	grpcServer := grpc.NewServer(
		grpc.Creds(accountingCredentials{listener.AcceptedCredentials{TransportCredentials: insecure.NewCredentials()}, f}),
		grpc.InTapHandle(f.startCall),
		grpc.StatsHandler(inputObserver{}),
		grpc.ChainUnaryInterceptor(accountUnaryResponse, access.InterceptUnaryCall, interceptCall),
		grpc.ChainStreamInterceptor(accountStreamResponses, access.InterceptStream),
		grpc.ForceServerCodecV2(newMessageCodec()),
		grpc.MaxRecvMsgSize(parakvv1.MaxMessageBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.ConnectionTimeout(listener.PrefaceTimeout),
		// Static windows turn off gRPC's bandwidth probes, which cost two packets
		// per round trip.
		grpc.StaticStreamWindowSize(flowControlBytes),
		grpc.StaticConnWindowSize(flowControlBytes),
		// Keepalive closes the streams of a client that vanished.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	parakvv1.RegisterKeyValueServer(limitingRegistrar{grpcServer}, &keyValueService{frontend: f})
	parakvv1.RegisterExpiryServer(grpcServer, &expiryService{frontend: f})
	parakvv1.RegisterChangeFeedServer(grpcServer, &changeFeedService{frontend: f})
	return grpcServer
}

// startCall counts a call until its context ends. A connection without calls may exceed
// maxCallCount, so that other nodes and operators still reach the node.
func (f *Frontend) startCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	connection := getConnection(ctx)
	if f.callCount.Load() >= maxCallCount && connection.callCount.Load() > 0 {
		return ctx, errTooManyCalls
	}
	ctx, err := admitCall(ctx, call)
	if err == nil {
		err = f.checkClusterID(call.FullMethodName, call.Header.Get(parakvv1.ClusterIDMetadataKey))
	}
	if err != nil {
		return ctx, err
	}
	if b, err := f.GetBackend(); err == nil {
		b.node.RecordContact(b.clientActivities.findActivity(ctx, &connection.activity))
	}
	isCounted, err := f.shedder.startCall(poller.ReadClock(), call.FullMethodName, f.getAdmissionState())
	if err != nil {
		f.Metrics.Count(metrics.RequestShed)
		return ctx, err
	}
	f.callCount.Add(1)
	connection.callCount.Add(1)
	context.AfterFunc(ctx, func() {
		f.callCount.Add(-1)
		connection.callCount.Add(-1)
		if isCounted {
			f.shedder.endCall()
		}
	})
	if method := call.FullMethodName; strings.HasPrefix(method, "/"+parakvv1.KeyValue_ServiceDesc.ServiceName+"/") && method != parakvv1.KeyValue_Multiplex_FullMethodName {
		ctx = f.uploads.startUpload(ctx)
	}
	return connection.trackCall(ctx), nil
}

// getAdmissionState returns the zero value until the node runs.
func (f *Frontend) getAdmissionState() node.AdmissionState {
	b, err := f.GetBackend()
	if err != nil {
		return node.AdmissionState{}
	}
	return b.node.GetAdmissionState()
}

// checkClusterID takes the values of parakvv1.ClusterIDMetadataKey. Before the node runs, it admits only calls for the node's state,
// because a call's first message could arrive once the node has joined another cluster.
func (f *Frontend) checkClusterID(method string, expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		b, err := f.GetBackend()
		if err != nil {
			if method == healthv1.Health_Check_FullMethodName || method == healthv1.Health_Watch_FullMethodName || method == parakvv1.Admin_GetNodeStatus_FullMethodName {
				return nil
			}
			// The code is indefinite, because a proxy may have sent the same commit to another node.
			return status.Error(codes.Unavailable, status.Convert(err).Message())
		}
		if clusterID := parakvv1.FormatClusterID(b.node.GetDirectory().ClusterID); clusterID != expectedID {
			return status.Errorf(codes.Unavailable, "the node is in cluster_id=%s, expected cluster_id=%.16s", clusterID, expectedID)
		}
	}
	return nil
}
