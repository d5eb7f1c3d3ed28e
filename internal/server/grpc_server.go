package server

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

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

func (s *Server) newGRPCServer() *grpc.Server {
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
	parakvv1.RegisterKeyValueServer(limitingRegistrar{grpcServer}, &keyValueService{server: s})
	parakvv1.RegisterAdminServer(grpcServer, &adminService{server: s})
	parakvv1.RegisterMembershipServer(grpcServer, &membershipService{server: s})
	parakvv1.RegisterBulkServer(grpcServer, &bulkService{server: s})
	parakvv1.RegisterMonitoringServer(grpcServer, &monitoringService{server: s})
	parakvv1.RegisterPlacementServer(grpcServer, &placementService{server: s})
	healthv1.RegisterHealthServer(grpcServer, s.health)
	reflection.Register(grpcServer)
	return grpcServer
}
