package frontend

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
)

const (
	// flowControlBytes bounds what gRPC buffers for a stream that is not being read.
	flowControlBytes        = 4 << 20
	maxStreamsPerConnection = 4096
	// maxHeaderBytes limits the metadata of a call.
	maxHeaderBytes = 16 << 10
)

// NewGRPCServer returns a server with the KeyValue service, for a listener.PortSplitter.
func (f *Frontend) NewGRPCServer() *grpc.Server {
	grpcServer := grpc.NewServer(
		grpc.Creds(listener.AcceptedCredentials{TransportCredentials: insecure.NewCredentials()}),
		grpc.InTapHandle(admitCall),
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
	return grpcServer
}
